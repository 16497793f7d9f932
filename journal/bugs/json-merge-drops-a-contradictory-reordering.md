# A `json` merge drops a reordering of keys

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](json-merge-dropped-a-key-order.md).
- **Trigger:** Both sides reorder one object, and no order has both changes, as when `abc` becomes `bac` and `acb`. Every key and value is kept.
- **Cause:** The reversed pairs form a cycle with those that both sides kept, and the merge breaks it without a conflict (G8).
- **Why no fix:** A conflict would refuse most merges of programs that write a hash table in random order.
- **Test:** `TestMergeJSONDropsAContradictoryReordering` in `internal/executor/textmerge`, as an expected failure.
