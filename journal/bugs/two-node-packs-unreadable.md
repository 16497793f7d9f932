# Two storage nodes made every sealed pack unreadable

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** With two voters, even for seconds, packs were re-encoded as 2+0. Mounts exited 75 for good, and repair, backups and joins stopped.
- **Cause:** The planner chose `k = N` for `f = 0`. Apply accepted the record, `pack.ParseLayout` refused it, and each scan of the catalog ended at the first refused record.
- **Fix:** Without parity a pack stays one replica, and readers accept `k+0`, so affected packs are read and re-encoded. The leader parses every pack record before it proposes it. Scans skip an invalid record, the sweep keeps its files, and collection and backups treat it as a lost pack.
- **Cost:** One more scan of the catalog in each sweep; not measured.
- **Tests:** `TestEveryClusterSizeSealsRepairsAndRestores`, `TestPacksThatTheReleaseCannotReadBlockNothingAfterTheUpgrade`, `TestTwoNodesKeepSealedPacksReadable`, `TestInvalidRecordStopsNoScan`.
