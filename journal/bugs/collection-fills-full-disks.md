# `gc` did not free three full disks after a node was added

- **Status:** narrowed. On a heavily loaded machine, `gc` still exited 75 twice in a row in 1 of 6 runs; before, it did in every run. A failed re-encoding also leaves its shards for ten minutes.
- **Found by:** an independent tester (a model), before a release.
- **Symptom:** `gc` exited 75 for minutes, and the disks stayed at their headroom.
- **Cause:** Compaction came before re-encoding, which frees its room. Each failed attempt left its uploads on the disks for ten minutes, and so filled the new node too.
- **Fix:** While a member is full, `gc` re-encodes first. Compaction uploads nothing while too few members have room, and drops the uploads of a failed round.
- **Failed attempts:** re-encoding first, alone and with the check of free space. Concurrent passes still used up what was freed.
- **Cost:** On full disks, packs may be re-encoded just before they are rewritten.
- **Tests:** `TestFailedCompactionLeavesNoFiles`. No test in the project covers the order in `gc`.
