# A clean reboot refused a file that changed just before the executor stopped

- **Found by:** CI, in `TestCleanRebootLeavesEveryFileCommittable`.
- **Symptom:** After an orderly stop and a clean reboot, `commit` gave `base_damaged` for the last file that the run had written. No release had it.
- **Cause:** A stopping executor stamps a mount's root with a ctime and syncs, and only smaller ctimes count as synced. Changes within one tick of the kernel's clock can share a ctime.
  CI's log has no ctimes, so this cause is inferred from the refused file and from a stop within 19 ms of the mount. The new test shows it in each run.
  On a busy machine, the first test's copy cases failed in 19 of 40 runs without the fix, and in none of 40 with it.
- **Fix:** The executor waits for the next tick before it stamps. Exempting an equal ctime would also exempt a write that follows the sync.
- **Cost:** Up to two ticks of 1 to 10 ms for each stop of an executor.
- **Test:** `TestShutdownStampCoversAChangeInTheSameClockTick` in `internal/executor/snapshot`.
