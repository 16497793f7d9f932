# The test of the reserve assumed that its writers run at one speed

- **Found by** CI, on a busy machine.
- **Symptom.** In `TestRunsTogetherLeaveTheReserve/running`, twelve writers left 146 MB free, and the test allows 134 MB.
- **Cause.** Each writer stops at its first `ENOSPC`. The executor then gives it a share of what slower writers have left, as documented. Writers that start 400 ms apart left 181 MB.
- **Fix.** While the executor runs, the writers may use their new shares, up to four times. Both bounds and the product are unchanged.
- **Failed attempt.** Filling the rest after a stop of the executor was less strict, as a reviewer (a model) showed.
- **Cost.** None.
