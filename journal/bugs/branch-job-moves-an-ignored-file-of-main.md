# A job on a branch took an ignored file from the workspace's checkout

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After `git mv conf settings`, the workspace had `conf/base.ini`, and `local.ini` in `settings/`, where it was not ignored.
- **Cause:** The tracked half of the directory's move was skipped, and the untracked half saved.
- **Fix:** An untracked file that moved with such a directory stays. Its target is skipped too, unless the run edited it. Keeping every deleted untracked file would let two jobs consume one task. So did the first version, which paired any files of equal name and content, as a second tester showed. A tracked file must now have moved between the same directories.
- **Cost:** None.
- **Test:** `TestUntrackedFileStaysOnlyIfItsDirectoryMoved` in `test/writeback`, and `TestRandomPrivateCommitsLeaveTheWorkspacesCheckoutValid` in `internal/executor/writeback`.
