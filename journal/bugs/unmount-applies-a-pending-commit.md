# `unmount`, `status` and `cleanup` applied a pending commit, and dropped its result

**Found by** three independent testers (models).

**Symptom.** `unmount --discard` made a generation that `log` had denied, or that had exited 75 before a restart from an older disk. A Python `with` block or `run`
applied a commit whose outcome was unknown, and removed the only mount that knew it.

**Cause.** A pending commit could be resolved only by proposing it again, and an unmount deleted the outcome.

**Fix.** Every call but `commit` withdraws it: the leader appends the command with a rejection, so the log returns its first result or refuses it for good.
`unmount` returns the outcome. `cleanup`, a `with` block and `run` keep a mount whose applied commit no caller knows of, and an expiry puts it in a checkpoint.

**Cost.** The next commit after a withdrawal uploads again. Until format version 2 is active only `commit` ends a pending commit, because an old leader would apply a withdrawal.

**Test.** `TestOnlyACommitAppliesAPendingCommit`, `TestEndOfAMountReportsItsLastCommit` and `clients/python/tests/test_outcomes.py`.
