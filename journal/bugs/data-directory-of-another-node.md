# A storage node accepted the data directory of another

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** Two nodes with swapped volumes deleted their intact shards after ten minutes. After an override, a lost machine that joined under a new identity with its old directory gave other answers than the survivor.
- **Cause:** The directory named its cluster only. The sweep deleted any file that the catalog did not list for this node, and Raft took the abandoned log for the current one, because an override reuses terms and indexes.
- **Fix:** The file `owner` names the cluster and the node, and any other refuses to start. For directories without it, a state whose membership lacks the node is refused, and the sweep deletes a shard of a current layout only after the listed holders have reread theirs.
- **Rejected:** writing `owner` at the first start. Volumes that are swapped during the upgrade would get the wrong owner, so a node writes it once it has all its shards.
- **Cost:** The removal of a surplus shard rereads the pack, and waits while too few holders answer.
- **Tests:** `TestDataDirectoryOfAnotherNodeIsRefused`, `TestRebuiltDataDirectoryIsRefusedByAnotherNode`, `TestSweepKeepsTheShardsOnSwappedDisks`.
