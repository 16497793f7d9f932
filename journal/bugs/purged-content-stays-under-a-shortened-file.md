# Purged content stays under another run's shortened file

- **Status:** open. Release 6d97976 has it too.
- **Found by:** a tester, which is a model.
- **Trigger:** A run preallocates a file over blocks that a purged workspace's mount has freed, syncs it, and truncates it to more than 0 bytes.
- **Symptom:** `remaining` is empty, and the pool's file has the content (Q4): 24 MB in the tester's run. No run can read it.
- **Cause:** Btrfs retains the whole extent, and [the erasure](../pool-without-relocation.md) examines only the part that a file references.
- **Left to try:** Also wait for the unreferenced rest of each extent, while it has bytes other than zeros. It has not been tried.
- **Test:** `TestErasureMissesTheRestOfAShortenedFile` in `internal/executor/snapshot/pool`, as an expected failure.
