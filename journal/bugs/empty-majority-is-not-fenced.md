# Empty nodes in place of a lost majority let an earlier mount overwrite a commit

- **Found by:** an independent tester (a model), who followed the documents.
- **Symptom:** Two of three nodes were replaced by empty ones while the third lagged. An earlier mount then overwrote a later commit without a conflict, the new nodes stayed `recovering`, and `gc` exited 75.
- **Cause:** The cluster continued from the survivor's log, and used generation numbers again. Only the override fences earlier mounts and marks packs as lost, and three documents recommended empty nodes first.
- **Fix:** A node without a log does not start Raft while a majority of the voters has none. It logs that the override is needed.
- **Cost:** Such a cluster stays down until the operator runs `declare-lost`, also if the survivor has everything.
- **Not covered:** A majority that returns with older copies of its disks looks like a restart.
- **Test:** `TestEmptyMajorityWaitsForTheOverride`.
