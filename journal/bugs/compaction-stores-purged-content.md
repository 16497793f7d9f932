# A compaction stores purged content after its erasure

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](purge-misses-a-running-reencoding.md).
- **Trigger:** A compaction reads a workspace's content before a purge, and uploads it after a storage node has erased it. `remaining` does not name that node, which keeps the content until its next sweep.
- **Cause:** An erasure covers only the shards that exist or are being written at its start (Q4, Q5). Storage refuses the compaction's swap, so the sweep deletes its packs.
- **Suggested fix:** Let a purge finish only after every node's earlier collection passes have ended. No fix was tried.
- **Test:** `TestCompactionStoresContentAfterItsErasure` in `internal/storage/packstore`, as an expected failure.
