# A move over an equal file deleted every copy

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `mv a b` beside another commit's `rm b` exited 0, and the head had neither.
- **Cause:** `b` was no change, and so no dependency.
- **Fix:** A touched or replaced file with a deleted source's content is a precondition. With equal times, its inode shows that it was replaced.
- **Cost:** Such a commit conflicts with a change of `b`.
- **Test:** `TestMoveOverAnEqualFileDependsOnIt` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
