# `cluster remove` exits 76 after it has removed its own node

- **Status:** fixed.
- **Found by:** CI, in `TestRemovedStorageNodeIsRevoked` of the race stage. 80 runs on six busy cores did not repeat it. With pauses of up to 0.9 s of random nodes during the command, 6 of 80 did.
- **Symptom:** With the identity of the node that it removes, the command ended with `outcome_unknown`: "the identity is revoked". The removal was complete.
- **Cause:** A removal revokes the node, and only its direct call about itself was exempt. After a slow answer the command calls the leader through a relay, which refused it.
  The code had two more ways to that end. A node can hear of the revocation before it applies the removal, and then took the sender for a later member's predecessor.
  And every probe of a revoked client failed, so it could not leave a relay that was the removed node.
- **Fix:** The exemption covers the relay's path. For a revoked sender the call only reads, on the leader. A refused probe counts as a response.
- **Test:** `TestRemovedStorageNodeLearnsItsRemovalOnEveryRoute`, for the relay. The other two ways have only the runs with pauses.
