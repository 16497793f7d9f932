# The test of the reserve assumed that its writers run at one speed

- **Found by** CI, on a busy machine.
- **Symptom.** In `TestRunsTogetherLeaveTheReserve/running`, twelve writers left 139 MiB free, and the test allowed 128 MiB.
- **Cause.** Each writer stops at its first `ENOSPC`, and the executor then gives it a share of what slower writers have left. It also withholds the metadata range of each synced volume.
  Writers that start 400 ms apart left over 170 MiB, and 140 to 149 MiB after using their new shares.
- **Fix.** The product is unchanged. The bound of 128 MiB applies to the shares before any write, and to the writes under a stopped executor.
  Under a running one, the writers use their new shares, and may leave the reserve and that metadata: 168 MiB. The lower bound of 32 MiB is unchanged, and now follows those further writes.
- **Failed attempts.** Filling the rest after a stop was less strict, as a reviewer (a model) showed. Further writes alone did not reach 128 MiB.
- **Cost.** The upper bound after writes under a running executor is 40 MiB higher.
