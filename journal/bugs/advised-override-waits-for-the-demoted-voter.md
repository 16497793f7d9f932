# The advised override did not end an outage beside a demoted voter

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** `cluster status` advised `declare-lost storage-3`. The cluster then waited for the dead, demoted storage-4, and advised a flag that had no effect.

**Cause.** An override suspends the demotion and `--max-stale-disks`, and the advice knew neither.

**Fix.** The advice names the demoted voter, and offers the flag only if a quorum without that voter remains and no override is pending. `declare-lost` refuses to leave out a demoted voter that does not answer.

**Cost.** None.

**Test.** `TestAdviceOfAnOutageConsidersTheDemotedVoter` and `TestOverrideNeedsTheDemotedVoterToBeNamed`.
