# A running executor missed a restore whose backup predates a `declare-lost`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Back up, run `declare-lost`, and restore that backup at the same addresses while an executor keeps running. Its `watch` skipped the reused generations (W6), and it lost the cluster when nodes were replaced. Once it found no leader.
- **Cause:** The restore's fence index is the backup's log index, which is below that of `declare-lost`. `ReadChanges` and the storage client detected only an increase, so the client kept the lost log's membership index and term.
- **Fix:** A watch ends at any other fence index. A node that is catching up has a lower one too, so it first makes a linearizable read.
  The client answers a status with a lower fence index or term by requesting a linearizable one. If that is lower too, it resets its log indexes, term, log clock and format version. No attempt failed.
- **Cost:** One more status request, with a timeout of 1 s, for each status that names a leader and has a stale fence index or term.
- **Related:** [Two restores of one backup had the same fence index](second-restore-keeps-the-fence-index.md).
- **Tests:** `TestWatchEndsAfterARestoreLowersTheFenceIndex` in `internal/storage/state`, and `TestLowerFenceIndexOrTermIsAdoptedOnlyFromALinearizableStatus` in `internal/cluster/storageclient`.
