# The conflict of an undone replayed change leaves its request key unused

- **Status:** open. No fix was tried. Nothing is lost, and the key is still applied at most once.
- **Found by:** an independent tester (a model).
- **Symptom:** A keyed commit exits 3 because its mount [undid a replayed change](deletion-of-a-replayed-file-is-dropped.md). A later commit with that key is applied, and does not get the conflict (C19).
- **Cause:** Only storage records a key's result, and `checkRevertedReplays` refuses the commit before it is sent.
- **Suggested fix:** Send the reverted paths as preconditions, also in a commit without changes, so that storage refuses it.
- **Test:** `TestConflictOfARevertedReplayLeavesItsKeyUnused` in `test/writeback`, as an expected failure.
