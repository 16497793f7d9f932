# The pool did not shrink while a run had a large file

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** 120 s after two runs had ended, a pool with 100 MiB of files still took 2,832 MiB.
- **Cause:** The shrink had to move an extent that fitted no new block group, and failed each second.
- **Fix:** It moves nothing, and [deallocates the ranges before a live block](../pool-without-relocation.md#shrinking). That pool then takes 784 MiB.
- **Cost:** The file's length no longer says how much it takes.
- **Test:** `TestSpaceBeforeALiveFileIsReturned`.
