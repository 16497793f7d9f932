# The repeat of an applied commit exited 1 after a read failure

**Found by** CI: `TestPromisesHoldWhileTheClusterGrowsAndShrinks` had a generation of which no client had been told.

**How it showed.** A commit without a request ID exited 76 and was applied. The device server had been killed by the time of its repeat, which gave `base_read_failed` and named the generation only in the error.

**Cause.** Such a repeat captures the mount again, to save later changes, and the read failure refused that although there were none.

**Fix.** If the mount has no later change, the repeat returns the first result. The checker is unchanged. **Cost.** One more capture in that case.

**Test.** `TestRepeatAfterAReadFailureReportsTheAppliedCommit` in `test/ondemand`.
