# A job that first updated the workspace's branch was never saved

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After `git pull`, `git switch -c` and a commit, it exited 3 with no other run.
- **Cause:** The workspace's branch had moved to content that the mount no longer had.
- **Fix:** That move is skipped if a remote-tracking branch has the same commit, and its reflog does not end with a push. A second tester found that the first version skipped a commit which the job had pushed. Skipping it whenever another ref contains the commit would drop a job's own merge into the workspace's branch with exit 0.
- **Cost:** Such jobs do not update the workspace's branch.
- **Test:** `TestJobsThatFirstPullTheWorkspacesBranchAreSaved` in `test/writeback`.
