# Purged content stayed in a reused volume

**Found by** CI: `TestPurgedContentIsInNoFileOfAnyNode` failed now and then, with a marker in `mounts/overlay/volumes/` of an executor that `purge` no longer listed.

**Cause.** There were two.

1. The pool kept an ended mount's volume for 10 s, and could give it to an unrelated mount. The run's files were deleted, but the image's free blocks and journal
   still had their content, unless ext4's asynchronous discard had reached them. A purge knew nothing of such images.
2. The eraser looked for ended mounts in `mounts/mounts` and `mounts/trash`, which do not exist: each backend has a directory of its own. So it never waited for a deletion.

**Fix.** A volume serves one mount. Its image is named `volumes/ended-*` until it is closed, and `statedir.ListEndedPaths` lists that and the backends' other ended files.

**Rejected on paper.** Destroying the spares at a purge misses a volume that another mount has taken. Trimming at release does not clear the journal.

**Cost.** Each mount uses a new volume, which the pool creates in the background; four are kept ready. Not measured. At the requirements' 50 runs an hour on an executor,
a used volume had usually expired before the next mount anyway.

**Tests.** `TestEndedVolumeIsListedUntilItIsDestroyed` in `internal/executor/snapshot/volume` is deterministic. It replaces the test of reuse.
