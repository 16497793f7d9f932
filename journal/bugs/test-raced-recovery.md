# A test read a mount before its recovery

**Found by** CI at a load average of 250: in `TestRebootKeepsChangesCommittable`, every file of the mount was missing.

**Cause.** The test was wrong. An executor is ready after 10 s even if a mount is still being recovered, and that mount's path fails meanwhile, as documented. The recovery took longer.

**Fix.** The harness's `WaitReady` also waits until each mount has had its first attempt, for every test. No assertion changed.
`TestStartWaitsForRecoveryUntilItsTimeout` now covers the executor's own wait, which an independent review (by a model) found untested after this.
