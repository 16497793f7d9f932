# After `declare-lost`, a purge omits a stopped executor

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). `remaining` has `unknown_executors` until an operator names the executors. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** An executor's first session is in the lost part of the log, and it is stopped during a purge. `remaining` is empty, and its cache has the content.
- **Cause:** `ListContentHolders` lists session records, and storage has lost that one (Q4, Q5).
- **Why version 3 had no fix:** Take two executions, one with that executor and one in which it never started. `cluster issue` contacts no node, and the executor reached only lost members, so every running node can have the same state in both.
  Q5 requires a `remaining` that names it in the first, and an empty one in the second.
- **Rejected:** An entry for unknown executors after each loss would keep `remaining` from ever becoming empty (Q5), and the documented loop from ending.
  Delaying an executor's first mount until every storage node has its session would refuse new executors while one node is down.
- **Test:** `TestPurgeListsAnExecutorWhoseSessionWasLost`.
