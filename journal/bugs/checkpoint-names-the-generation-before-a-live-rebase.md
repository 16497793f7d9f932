# A checkpoint named the generation before a live rebase

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `checkpoint`, its listing, `ls` and `cat` gave generation 1 with the files of 2.
- **Cause:** They gave the pinned generation.
- **Fix:** They give the one that the mount showed.
- **Cost:** None.
- **Test:** `TestCheckpointsOfLongRuns`.
