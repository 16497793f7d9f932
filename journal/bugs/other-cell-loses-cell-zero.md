# Commands failed on another cell's nodes once cell 0's nodes had changed

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** After cell 0's nodes were replaced or restored, `backup create` and `cluster revoke` exited 75 for good on a node of cell 1.

**Cause.** Nothing updated `cells/0/members.json` in the other cells' identity directories.

**Fix.** The leader of cell 0 sends its membership to each node of the other cells with its poll. A heartbeat in the other direction would not find a restored cell 0.

**Cost.** One call to each such node every 2 s. It writes the file only after a change.

**Test.** `TestOtherCellLearnsTheAddressesOfARestoredCellZero`.
