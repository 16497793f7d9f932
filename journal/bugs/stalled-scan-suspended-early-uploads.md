# One stalled scan suspended a mount's early uploads for minutes

**Found by** CI at a load average near 200: `TestClosedFilesAreUploadedBeforeTheCommit` saw no upload within two minutes.

**Cause,** inferred from the code, because the scans log nothing. After a background scan that finds no change, the next waits 50 times its wall time.
A scan that the machine stalls for 2.4 s, while the file is still being written, is therefore the last for two minutes. Commits were right all the same.

**Fix.** That wait is at most 20 s. **Cost.** An idle mount whose scan takes over 0.4 s is scanned more often.

**Test.** `TestStalledScanDelaysTheNextWithinABound` in `internal/executor`.
