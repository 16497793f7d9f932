# A `json` merge drops a reordering of keys

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](json-merge-dropped-a-key-order.md).
- **Trigger:** Both sides reorder one object, and no order has both changes, as when `abc` becomes `bac` and `acb`. Every key and value is kept.
- **Cause:** The reversed pairs form a cycle with those that both sides kept, and the merge breaks it without a conflict (G8).
- **Fix:** Under `json` the order is content, so a cycle conflicts. So does a reordering inside an array that the other side changed. Programs that write a hash table in random order declare `json-unordered`.
- **Cost:** Six counts of reversed pairs, each O(n log n), if both sides reordered an object.
- **Test:** `TestReorderingsConflictExactlyIfNoOrderHasBoth` in `internal/executor/merge/textmerge`.
