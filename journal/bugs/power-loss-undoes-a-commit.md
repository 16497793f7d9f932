# After a power loss or a failed writeback, a mount's next commit undid its last one

**Found by** independent testers (models), in five reports.

**Symptom.** A run wrote files without `fsync` and committed. After a power loss, the next `commit` exited 0, emptied or reverted those files, and brought deleted ones back.
After one failed writeback it saved zeros, also over files of a copy that the run had never touched. From an older data directory, a copy's deletion was "no changes".
A power loss could also undo a live rebase that had returned.

**Cause.** A mount's changes are its difference from the saved entries. Those were durable, and the files that they describe were not. Nothing asked the kernel for writeback errors,
except the copy's first flush, which only logged them.

**Fix.**

- `snapshot.Capture.Flush` precedes every commit, checkpoint and rebase. It goes by inode versions, not by content: a file that was replaced by an equal one is no change, and can still be lost.
- A failed `fsync` or `syncfs` is stored in the mount's private directory, and fails every later capture. The kernel reports an error to new descriptors only until somebody has seen it,
  so one failure makes every open mount ask, and so does a shutdown.
- A recovered copy is checked against its base if its first flush never finished, and against the ctime that its root had at its last flush.
- A recovered copy asks storage for forgotten commits before it reports no changes.
- After a reboot, an uncommitted file that looks torn is refused until it is touched (`snapshot/tornfiles.go`). Refusing every uncommitted file would also refuse those that the run had synced.
- A live rebase syncs its journal before it returns.

**Rejected.** A boot ID misses a failed writeback. `syncfs` for every commit on a shared file system took 0.1 to 15 s on a machine at a load of 240, so small commits call `fsync`.
A time instead of a set of flushed versions misses an old unsynced file whose directory is moved into the mount.

**What the first version got wrong**, as a second tester showed. It took `fsync` for proof, which does not report an error that the run's own `fsync` has seen; small commits now read their files back with `O_DIRECT`.
It did not flush a symbolic link whose time alone had changed. And a descriptor's first `syncfs` reported another program's error from long before the mount; a new mount now consumes that first, unless one did within 10 s.

**Cost.** A commit of one small file on a volume went from 4.1 ms (4.1 to 5.1) to 7.7 ms (7.0 to 8.0): the medians of three alternating runs of
`go test ./test/writeback -run XXX -bench RoundTrip -benchtime 200x` on an idle 32-core AMD EPYC VM, whose builds also differed by other fixes. A large commit waits for all of its data; that and the copy backend were not measured.
A copy needs storage for its first unchanged `commit` or `unmount` after a restart. One failed write makes all copies and unlimited overlays on that file system unable to commit.

**Not covered.** An unsynced, uncommitted edit that is torn without a trace: an empty new file, or a prefix that is no shorter than the saved file. An error that another program's `syncfs` has seen while the executor was dead, which can damage only uncommitted edits. Another program's error within 10 s after such a `syncfs` still counts against a new mount.

**Tests.** `test/fault/powerloss_test.go`, on ext4, XFS and Btrfs; `TestPowerLossDuringALiveRebaseLeavesOneGeneration`. In the fault suite, a mount whose edits were all committed must have no changes after a power loss.
