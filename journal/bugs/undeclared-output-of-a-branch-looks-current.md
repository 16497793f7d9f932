# An undeclared output that a branch built looked current

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A build that compares times kept a job's output on the workspace's branch.
- **Cause:** The private checkout saved the output and skipped its source, which kept its old time.
- **Fix:** If such a commit saves an untracked source, the saved versions of the skipped files get a later time, as `git switch` would give them. Backdating the untracked file would be wrong if it is an input.
- **Cost:** Later jobs rebuild those files once.
- **Test:** `TestUndeclaredOutputOfABranchIsOlderThanTheWorkspacesSource` in `test/writeback`.
