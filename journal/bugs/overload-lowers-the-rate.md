# Overload lowered a cell's rate

- **Status:** fixed.
- **Found by:** a trial on separate machines.
- **Symptom:** Offered 980 commits a second for minutes, a cell of 4-core nodes fell to 240, and stayed behind until the load ended.
- **Cause:** A waiting mount's difference [grew with its wait](short-outage-stops-a-busy-workspace.md). A leader without processor time also left its backlog in socket buffers, ahead of admission, and so read commits as late as mounts. A commit's repeat added a second log entry.
- **Fix:** While connections wait to be read, the leader runs two mounts at a time, so the backlog moves into the admission queue and then into the executors. A repeat waits for the entry of its earlier attempt. See [overload.md](../overload.md#waiting-adds-no-cost).
- **Cost:** Under overload, mounts wait longer.
- **Tests:** `TestMountsWaitWhileRequestsWaitInTheirSockets`, `TestRepeatOfACommitInTheLogSharesItsEntry`.
