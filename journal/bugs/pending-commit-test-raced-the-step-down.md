# The test of pending commits raced the leader's step-down

**Found by** CI under the race detector at a load average of 200: `TestPendingCommitHasOneResult` got `unavailable` for `outcome_unknown`.

**Cause.** The test was wrong. It paused both followers and then started three commits. One reached the executor 0.7 s late, after the leader had stepped down, and was rightly refused unsent.

**Fix.** A patched storage node applies each commit and holds its reply, so no timing is left. Every assertion is unchanged.
The entries are now committed, where before only the leader had appended them; the simulator and the fault suite cover that case.
