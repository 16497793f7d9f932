# Each change of leader restarted the minute before a demotion

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** A voter had been dead for 100 s, with one restart of the leader. A power loss of the others still waited for it.

**Cause.** Only a leader counted the time, and followers exchange no messages of the log.

**Fix.** Every node's pack store already records when any node last reached each member. A leader takes that time over once it has itself waited a second, so a voter that is catching up is not demoted.

**Cost.** A leader that has itself just restarted still counts from its start.

**Test.** `TestNewLeaderContinuesTheTimeTowardsADemotion`.
