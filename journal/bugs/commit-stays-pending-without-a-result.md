# A commit that storage refused before the log stayed pending

**Found by** an independent tester (a model).

**Symptom.** An oversized commit whose first attempt timed out exited 76 for good, and blocked `unmount` and `delete`. So did the repeat of an applied commit on full storage disks.

**Cause.** Only a recorded result ends a pending commit, and these refusals come before the log.

**Fix.** The executor refuses a command above the limit before it is pending, and ends a stored one. After `no_space` it withdraws the commit, which needs no room for content.

**Cost.** The limit of a command is 64 KiB lower.

**Test.** `TestOversizedCommitDoesNotStayPending` and `TestPendingCommitEndsOnFullDisks`.
