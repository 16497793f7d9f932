# A storage node at its limit of descriptors refused the other storage nodes

- **Status:** fixed.
- **Found by:** a developer (a model), in the code, and then with three nodes at `ulimit -n 256`.
- **Symptom:** While executors' connections filled two nodes, the restarted third was not ready after 20 s. A second restart would have ended the service.
- **Cause:** A node keeps a quarter of its descriptors for files, and closed every connection beyond the rest before it knew the peer.
- **Fix:** A quarter of that reserve takes connections on probation. One that does not show a storage node's certificate within 2 s is closed.
- **Cost:** At the limit, a refused executor costs a handshake.
- **Not a bug:** A leader at that limit keeps leading. In the same setup, a new executor committed 10 bytes and 3 MB in 0.7 s each, through a follower's relay.
- **Test:** `TestNodeAtItsLimitOfDescriptorsAcceptsOnlyStorageNodes`.
