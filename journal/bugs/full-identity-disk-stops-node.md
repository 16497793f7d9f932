# A full disk under the identity directory stopped a node at the next membership change

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** `cluster add` or `cluster remove` made each such node exit and restart every second.
- **Cause:** The known membership was saved in a new file, outside the data directory's reserve.
- **Fix:** It is overwritten in place, in two checksummed files that exist from the start. A copy-on-write file system can still refuse that write, and the node then waits for space, as with a full data directory.
- **Cost:** Two more fsyncs for each membership change and start.
- **Tests:** `TestFullIdentityDiskStopsNoNodeAtAMembershipChange`, `TestMembershipIsSavedWithoutANewFile`, `TestNodeWaitsForSpaceInItsIdentityDirectory`.
