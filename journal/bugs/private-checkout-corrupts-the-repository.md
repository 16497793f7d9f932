# `git gc` on a private checkout corrupted the repository

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The head failed `git fsck`: its `HEAD`, index or reflog named a deleted object.
- **Cause:** Git pruned against the mount's three files, which were skipped, and the deletions were saved.
- **Fix:** While `HEAD` is skipped, so is every deletion below `objects/`.
- **Cost:** On a branch, `git gc` adds its pack and frees nothing.
- **Test:** `TestRandomPrivateCommitsLeaveTheWorkspacesCheckoutValid` in `internal/executor/writeback`.
