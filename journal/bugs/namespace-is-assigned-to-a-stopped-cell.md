# A new namespace is assigned to a stopped cell

- **Status:** open.
- **Symptom:** Cell 1 has the fewest namespaces and is down. `create acme/notes` assigns `acme` to it for good, and waits until its timeout. The namespace is unusable until cell 1 returns, although cell 0 runs.
  Nothing is lost. CE2 allows a stopped cell to stop assignments.
- **Cause:** `assignNamespace` chooses inside apply, which has no input for liveness. Only `namespace create --cell` reads the cell first.
- **Why no fix:** Reading the chosen cell first would stop every new namespace, because the stopped cell would then always have the fewest. Today it gets only its share.
  Skipping a cell that misses a timeout would make a permanent placement depend on a brief overload or an election. It needs a record of stopped cells in cell 0's log.
- **Avoid it:** While a cell is down, run `namespace create NAME --cell N` before the first workspace.
- **Test:** `TestNamespaceIsAssignedToAStoppedCell` in `test/knownbugs`, as an expected failure.
