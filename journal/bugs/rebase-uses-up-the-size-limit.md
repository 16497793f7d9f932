# The files that a rebase brought in used up the size limit

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After a rebase over 40,000 new files, a run that had written one byte got `EDQUOT` under a limit of 20 MB.
- **Cause:** Each incoming source gets a new time, which copies its inode up. The allowance was computed before those times, and ignored them.
- **Fix:** It is computed afterwards, with 1 KiB for each such entry.
- **Cost:** One more write of the mount's record in such a rebase.
- **Test:** `TestIncomingFilesDoNotCountAgainstTheSizeLimit`.
