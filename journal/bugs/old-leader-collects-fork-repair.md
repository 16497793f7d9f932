# A leader of release 9f07e9e collected a fork's finished repair

- **Found by:** an independent tester (a model), in the [repair of lost content](put-of-lost-content-is-unreadable.md).
- **Symptom:** `declare-lost` during an upgrade left one node of each build. A `put` repaired a fork's inherited file, which was unreadable again after the old node ran `gc`.
- **Cause:** Only `MarkInherited` keeps those chunks, and the release lacks it.
- **Fix:** Until format version 3 is active, a write that needs a repair in a fork is `unavailable`, and uploads nothing. The pin is checked first, so an expired mount's `commit --to-fork` is not refused.
- **Rejected:** Adding the pack to the base could put the fork's own content where its purge does not reach.
- **Cost:** In a cluster that has had a loss or a restore and still has an old node, those writes are refused, also at a new path. A fork's write that shares chunks with its workspace needs a reachable upgraded node, which answers `ListLostChunks`.
- **Test:** `TestRepairOfAForkNeedsVersion3` in `test/upgrade`.
