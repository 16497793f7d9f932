# A run that reached its deadline kept a mount without changes

- **Status:** fixed.
- **Found by:** CI, in `TestMountLifetimes`. No release has the bug.
- **Symptom:** `run` and the Go client's `Run` returned `outcome_unknown` 1.2 s after the deadline, and left an unchanged mount without a TTL.
- **Cause:** The executor refused the commit, and the reply missed the deadline. It then locks the mount for 2 s, for the acknowledgement.
  [A fix for late commands](commands-outlast-their-bounds.md) had cut the clean-up to 1 s, so the run gave up before it could see that the mount had no change.
- **Fix:** After a deadline, the clean-up calls share 5 s. The limit of 1 s applies only to an executor that answers no probe.
  Python's limit of 1 s covers only the acknowledgement and the cancellation of a mount, which do not wait for that lock.
- **Failed attempt:** Shorter clean-up periods and random deadlines did not reproduce it. A proxy that delays a refusal past the deadline does.
- **Cost:** With an executor that is slow but answers, a command can end about 5 s after its timeout, in place of 1 s. The reproduction took 1.8 s in place of 1.2 s.
  `TestCleanupCallsShareOneGracePeriod` has that bound now.
- **Test:** `TestRunRemovesAnUnchangedMountWhoseCommitReplyMissedTheDeadline`.
