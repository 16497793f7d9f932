# The command that `run` prints after exit 76 lacked flags

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** It lacked the three `--accept` flags, and so exited 3 where the run's commit would have succeeded.
- **Cause:** The list of flags is written twice.
- **Fix:** It has them, and the test compares it with the flags that `run` takes.
- **Cost:** None.
- **Test:** `TestCommitCommandOfARunHasEveryCommitFlag`.
