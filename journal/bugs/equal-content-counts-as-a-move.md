# A file that only has a deleted file's content conflicts as its move

- **Status:** open. Release 6d97976 did not have it.
- **Found by:** a tester, which is a model, from a recorded load. The load's own case had [another cause](rewritten-file-counts-as-a-copy.md), which is fixed.
- **Trigger:** A run deletes a file, and gives a new time to an unrelated file with equal content. Another commit changes that second file.
- **Symptom:** The commit exits 3, although a new time alone must never conflict (G14). Nothing is lost.
- **Cause:** That looks like `cp a b; rm a`, so [the check of targets](../move-targets.md) makes the second file a dependency. Without it, [a move over an equal file was lost](move-over-an-equal-file-is-lost.md).
- **Why no fix:** `touch b; rm a` and `cp a b; touch b; rm a` leave `b` with the same inode and content, and with three equal times. Whatever accepts the first loses the copy of the second, beside another commit's `rm b`.
- **Failed attempt:** A file counted as only touched if it kept its inode, and its times of access and modification were equal, which a write alone does not cause. That accepted `touch` and refused five ways to copy, on an overlay.
  It still refused a `touch` on the copy backend, where the executor's own read changes the time of access, and in a resumed checkpoint, whose files have new inodes. It was reverted: it turned a refusal into a loss, and removed only a part of the refusals.
- **Test:** `TestTouchedFileWithTheContentOfADeletedOneConflicts` in `test/knownbugs`, as an expected failure, for a `touch`.
