# The test of the reserve assumed that its writers run at one speed

- **Found by** CI, on a busy machine.
- **Symptom.** In `TestRunsTogetherLeaveTheReserve/running`, twelve writers left 146 MB free, and the test allows 134 MB.
- **Cause.** Each writer stops at its first `ENOSPC`. The executor then gives it a share of what slower writers have left, as documented. Writers that start 400 ms apart left 181 MB.
- **Fix.** The test checks the reserve and a bound that holds in any order. It then fills the remaining shares, and checks both original bounds. The product is unchanged.
- **Cost.** One more restart in the test.
