# A file that only has a deleted file's content conflicts as its move

- **Status:** open. Release 6d97976 did not have it.
- **Found by:** a tester, which is a model, in a recorded load. There it refused every copy of one checkpoint.
- **Trigger:** A run deletes a file, and gives a new time to an unrelated file with equal content. Another commit changes that second file.
- **Symptom:** The commit exits 3, although a new time alone must never conflict (G14). Nothing is lost.
- **Cause:** That looks like `cp a b; rm a`, so [the check of targets](../move-targets.md) makes the second file a dependency. Without it, [a move over an equal file was lost](move-over-an-equal-file-is-lost.md).
- **Test:** `TestTouchedFileWithTheContentOfADeletedOneConflicts` in `test/knownbugs`, as an expected failure, for a `touch`. How the load's file got its time was not examined.
