# A commit exited 1 after a failed write of the mount store, and was applied later

**Found by** an independent tester (a model).

**Symptom.** The write of the pending record failed in one replica. After a restart, the executor sent the commit that it had denied.

**Cause.** The write error was returned as it was, although the other replica had the record.

**Fix.** That error is an unknown outcome.

**Cost.** None.

**Test.** `TestFailedWriteOfAPendingCommitIsAnUnknownOutcome`.
