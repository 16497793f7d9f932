# `gc` did not free three full disks after a node was added

- **Status:** both known causes are removed. The symptom was not reproduced again, with or without the last changes, so their effect on it is not measured.
- **Found by:** an independent tester (a model), before a release.
- **Symptom:** `gc` exited 75 for minutes, and the disks stayed at their headroom.
- **Cause:** Compaction came before re-encoding, which frees its room. Concurrent passes and re-encodings shared that room. Each failed attempt left its uploads on the disks for ten minutes, and so filled the new node too.
- **Fix:** While a member is full, `gc` re-encodes first and runs one pass at a time, and a node re-encodes one pack at a time in the reserves. Compaction uploads nothing while too few members have room.
  The shards of a failed round or re-encoding are dropped.
- **Failed attempts:** re-encoding first, alone and with the check of free space. On a heavily loaded machine, `gc` still exited 75 twice in a row in 1 of 6 runs.
- **Cost:** On full disks, `gc` is serial, and packs may be re-encoded just before they are rewritten.
- **Tests:** `TestFailedCompactionLeavesNoFiles`, `TestFailedReencodingLeavesNoShards`. No test in the project covers the order in `gc`.
