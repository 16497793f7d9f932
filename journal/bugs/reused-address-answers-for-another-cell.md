# A node at a reused address answered for another cell

- **Status:** fixed before any release had cells.
- **Symptom:** Cell 1 is down, and an address in an executor's membership of it leads to a node of cell 0. `list` exited 0 without the workspaces of cell 1 (CE3).
  A restore frees a cell's addresses for other cells, and so can a scheduler that assigns them.
- **Cause:** Cells share a CA, and only the response to `GetNodeStatus` was compared with the client's cell. A read goes to any listed address, and so does a command while no leader is known.
  So commits and lease renewals could reach the other cell's log too.
- **Fix:** Every call of a storage client names its cell, and a node rejects another cell's as `unavailable`. All cells share the call stream to an address, so its upgrade returns the server's cell, and the calls of other cells use HTTP.
- **Not covered:** Requests for packs and trackers name no cell. Chunks are verified by hash, and a tracker's response is a hint.
- **Test:** `TestNodeAtAnotherCellsAddressServesNoCallOfThatCell` in `test/cells`.
