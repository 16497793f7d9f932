# A resumed checkpoint conflicts where its original merges

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](resumed-mount-cannot-merge.md).
- **Trigger:** Live rebases brought in over 64 MiB of files, and storage collected that generation before the checkpoint. The resumed mount and another commit change one of those files.
- **Cause:** A checkpoint stores at most 64 MiB of common ancestors, and only the original's cache has the rest (CP4).

## Closed

Since format version 4 a live rebase pins its generation, for one log entry, and a checkpoint stores no ancestors. `TestResumedMountMergesWithLargeAncestorsOfALiveRebase` in `test/writeback`.
