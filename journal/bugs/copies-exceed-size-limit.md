# A rebase took a mount far beyond its size limit

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `cp` made 60 copies of 10 MB under a limit of 30 MB. A rebase then took 623 MB, and the checkpoint could not be resumed.
- **Cause:** `cp` shares blocks in Btrfs, and a rebase or resume wrote each copy in full.
- **Fix:** Equal files that share blocks are cloned again. Copies that were changed since are still written in full.
- **Cost:** One `FIEMAP` for each changed file that equals another.
- **Test:** `TestClonesFitTheSizeLimitAfterARebaseAndAResume`.
