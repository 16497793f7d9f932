# `commit --path` saved another branch's files into the workspace's

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** On another branch, `commit --path docs` reverted the tracked files of `docs/` in the workspace's work tree.
- **Cause:** The selection came first, and without `HEAD` among the changes no checkout was private.
- **Fix:** A tracked file needs `--path .git` too, or `--save`. Skipping it would have no proof, because its branch is not saved.
- **Cost:** That commit exits 1.
- **Test:** `TestCommitOfATrackedPathOnAnotherBranchIsRefused` in `test/writeback`.
