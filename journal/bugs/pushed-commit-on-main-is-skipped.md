# A pushed commit on the workspace's branch was skipped

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** A job committed, pushed and switched to a new branch. It exited 0, and the workspace's branch had not moved.
- **Cause:** [The fix for a job that pulls first](job-that-pulls-first-is-never-saved.md) took a push for a fetch.
- **Fix:** A pushed commit does not count as fetched.
- **Test:** `TestJobsThatFirstPullTheWorkspacesBranchAreSaved` in `test/writeback`.
