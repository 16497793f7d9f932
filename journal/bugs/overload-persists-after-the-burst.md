# A cell stayed overloaded after a burst

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** With one-core storage nodes at half of their capacity, a burst of 30 s lowered 318 commits a second to 119, still 100 s after its end.
- **Cause:** That of [the short outage](short-outage-stops-a-busy-workspace.md), where processors are the limit.
- **Fix:** The same, also in the simulated executors of `bench scale`. [Commits then still waited behind mounts](overload-lowers-the-rate.md). See [overload.md](../overload.md#waiting-adds-no-cost).
- **Cost:** As there.
- **Tests:** `TestConcurrentWarmMountsShareOneDifference`, `TestMountsWaitWhileRequestsWaitInTheirSockets`.
