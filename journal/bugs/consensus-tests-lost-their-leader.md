# Two tests of consensus failed when their leader changed

- **Found by:** CI's race stage, at a load of about 200.
- **Symptom:** `TestCommitNeedsAMajorityOfFsyncsButNotTheLeaders` saw 200 proposals end while every disk was blocked. `TestLeaderThatFindsAGapInItsLogStopsAndCatchesUp` never ended.
- **Cause:** Both assumed one leader. A leader with a blocked disk hands over after 2 s, as it should, and its proposals then end with an error: a sleep of 3 s in the first test gave the same failure.
  The second waited without a bound for the damaged member to stop, which it does only if it leads while the lagging one catches up. That cause is inferred from the stacks, and was not reproduced.
- **Fix:** A test can pause a member's election timers. The first test pauses all, and passes with that sleep. The second pauses all but the damaged member's. Their assertions and workloads are unchanged.
- **Failed attempt:** A paused leader at first sent no heartbeats. An independent tester (a model) showed that one lost append then hung the first test, and that both tests still catch planted faults.
- **Cost:** One atomic load for each tick.
