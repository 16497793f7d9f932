# A lost executor's large commit was applied after `log` had denied it

**Found by** two independent testers (models).

**Symptom.** An executor died while storage published its staged commit. `log` lacked the request ID, and minutes later another run's large commit published it.

**Cause.** The publish queue advances whenever any queued sender repeats its commit, and `ReadLog` ignored the queue.

**Fix.** `ReadLog` waits for the keyed commits that were queued when it began. It withdraws one that makes no step for 4 s: the leader appends the
stored command with a rejection, so the log either returns its result or refuses it for good. Applying an entry is unchanged.
Finishing the commit instead was rejected, because the wait would then grow with the commit's size.

**Cost.** `log` waits while a keyed commit of over 1,024 changes is published, or 4 s after its executor died, and exits 75 if that outlasts its timeout.
A sender that stalls for 4 s during such a read stages its commit again. Not measured.

**Test.** `TestLogIsFinalForTheQueuedCommitOfALostExecutor`.
