# Jobs conflicted on `REBASE_HEAD`, and a saved branch needed `--force`

- **Status:** the conflict is fixed. The second case is Git's own behavior, and is documented.
- **Found by:** an independent tester (a model).
- **Symptom:** Two jobs that each finished a `git rebase` conflicted. A branch that tracks a file which is untracked in the workspace cannot be checked out by a plain `git switch`.
- **Cause:** `REBASE_HEAD` was not among the skipped names. For the second, see [that entry](saved-branch-cannot-be-checked-out.md).
- **Fix:** Every file of the checkout's state is skipped.
- **Cost:** None.
- **Test:** `TestJobsThatLeaveTheStateOfAnOperationDoNotConflict` in `test/writeback`.
