# A flipped bit in one node's `consensus` file stopped the cluster

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** After a restart of all nodes, they waited for a wrong address or for a removed member.
- **Cause:** The file had no checksum, and peers adopt a configuration with a higher position.
- **Fix:** The file has a checksum and a copy. If both are damaged, the node takes the membership from its state and its peers.
- **Cost:** Two more fsyncs for each membership change and start.
- **Tests:** `TestFlippedBitInTheIdentityFileChangesNothing`, `TestFlippedBitInTheConsensusFileIsDetected`.
