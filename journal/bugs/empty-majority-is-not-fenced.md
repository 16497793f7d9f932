# Empty nodes in place of a lost majority let an earlier mount overwrite a commit

- **Found by:** an independent tester (a model), who followed the documents.
- **Symptom:** Two of three nodes were replaced by empty ones while the third lagged. An earlier mount then overwrote a later commit without a conflict, the new nodes stayed `recovering`, and `gc` exited 75.
- **Cause:** The cluster continued from the survivor's log, and used generation numbers again. Only the override fences earlier mounts and marks packs as lost, and three documents recommended empty nodes first.
- **Fix:** A node without a log and without packs does not start Raft while a majority of the voters has no log. It logs that the override is needed.
- **Cost:** Such a cluster stays down until the operator runs `declare-lost`, also if the survivor has everything.
- **Failed attempt:** At first every node without a log waited. After two corrupt Raft databases, the override then discarded intact shards, and coded files became unreadable.
- **Not covered:** A majority that returns with older copies of its disks looks like a restart. One that has lost only its logs continues without a fence; that needs a fence that removes no member.
- **Tests:** `TestEmptyMajorityWaitsForTheOverride`, `TestMajorityThatKeptItsPacksRecoversWithoutAnOverride`.
