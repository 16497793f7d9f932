# Two jobs on branches consumed one untracked task

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** Each moved the task file and removed the last tracked file beside it. Both exited 0, and neither move was saved.
- **Cause:** [The fix for a moved directory's ignored files](branch-job-moves-an-ignored-file-of-main.md) paired any files of equal name and content.
- **Fix:** An untracked file stays only if its directory moved.
- **Test:** `TestUntrackedFileStaysOnlyIfItsDirectoryMoved` in `test/writeback`.
