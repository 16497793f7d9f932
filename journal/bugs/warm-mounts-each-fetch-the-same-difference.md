# Concurrent warm mounts each fetched the same difference

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** Six executors each lacked 1 MB, and 150 runs mounted at once. Storage sent 708 MB, and the last mount took 38 s at 100 Mbit/s.
- **Cause:** That of [the short outage](short-outage-stops-a-busy-workspace.md). A gateway also read a manifest once for each concurrent call.
- **Fix:** The same. A gateway reads one manifest of a workspace at a time. Storage now sends 7 MB, and the last mount takes 0.4 s.
- **Cost:** As there.
- **Tests:** `TestConcurrentWarmMountsShareOneDifference`.
