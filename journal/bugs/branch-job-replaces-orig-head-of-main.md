# A job on a branch replaced the workspace's `ORIG_HEAD`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A later `git reset --hard ORIG_HEAD` put the job's commit on the workspace's branch.
- **Cause:** The skipped files were a list of three names.
- **Fix:** Every file of the checkout's state, and every last result, is skipped.
- **Cost:** None.
- **Test:** `TestRandomPrivateCommitsLeaveTheWorkspacesCheckoutValid` in `internal/executor/writeback`.
