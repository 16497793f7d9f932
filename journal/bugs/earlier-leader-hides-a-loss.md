# A leader of an earlier release hid a loss from the executor

- **Status:** fixed.
- **Found by:** `TestRepairOfAForkNeedsVersion3`, which failed in 2 of 20 runs.
- **Symptom:** After `declare-lost` during an upgrade, a `put` of a good copy of a lost file exited 0, and repaired nothing (P1).
- **Cause:** The executor [checks for lost chunks](put-of-lost-content-is-unreadable.md) only once a response has `may_have_lost_chunks`. A node of release 9f07e9e led, and never sets it.
- **Fix:** Before format version 3, the first mount after each membership change asks every node for a linearizable status, and waits for an upgraded one. That test then passed 30 of 30 runs.
  If a request fails and no upgraded node answers, the next mount asks again. The first fix recorded such a poll as done, as an independent tester (a model) read in the code.
- **Rejected:** Assuming a loss before version 3 would upload unchanged files throughout each upgrade.
- **Cost:** One status request to each node for that mount. While a node is silent and no upgraded one answers, the first mount waits 5 s, and [each later one 0.2 s](each-mount-waited-during-an-upgrade.md).
- **Not covered:** If only nodes of an earlier release answer, their bug lasts until the executor hears from an upgraded one.
- **Test:** `TestMountDiscoversALossUnderALeaderOfAnEarlierRelease` and `TestMountRepeatsAFailedLossPoll` in `internal/cluster/storageclient`.
