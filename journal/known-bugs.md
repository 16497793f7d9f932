# Known bugs

Every open bug, worst first, for testers. IDs such as P1 are those of [promises.md](promises.md), whose last section lists the limits that the documents state.
[bugs/](bugs/) also has the fixed bugs, which show where to look for more.

## Open

### 1. [A file that an editor replaced and the run then moved is deleted from the workspace](bugs/moves-under-path-rules-are-missed.md)

- **Trigger:** With one concurrent commit and `build/` regenerable, or with `build/` excluded: `sort r > t; mv t r; mv r build/r`, where the new file keeps under half of the old content. On the overlay backend also a file that is rewritten in place and then moved onto a saved output of another name (P1, X37).
- **Cause:** The result has the same inodes, bytes and times as a build that deletes its input, whose output must be omitted.
- **Why no fix:** It needs a record of each rename, which neither backend has. Every other kind of move is now found by its inode.
- **Test:** `TestReplacedAndMovedFileIsLost` in `test/knownbugs`, as an expected failure.

### 2. [Unsaved writes are lost, and the mount can only be discarded](bugs/full-disk-loses-writes-of-a-volume.md)

- **Trigger:** Another program fills the executor's disk under an overlay mount that has a size limit, as each has by default.
- **Cause:** The volume is an ext4 in a sparse file, which has accepted writes that it cannot store (M8). Nothing wrong is committed.
- **Suggested fix:** Allocate every block that ext4 may choose, or use project quotas. The bug's file says why neither was done.
- **Test:** `TestFullDiskLosesAcceptedWritesOfAVolume` in `test/knownbugs`, as an expected failure.

### 5. [Some bugs of release 1e12859 last until the upgrade is complete](bugs/release-bugs-during-an-upgrade.md)

- **Trigger:** Keep one storage node at 1e12859. While such a node leads, two mounts create `queue/` and commit, and the first deletes it: exit 0 (P3). A commit of over 1,024 paths can likewise orphan a concurrent commit's file.
  Under any leader, a rebase unpins its mount's commits, a replaced directory does not refuse later commits below it, and `declare-lost` refuses no earlier mount.
  At any version, that release's `config` replaces all kinds of rule, and its clients lose a result with its reply.
  Until version 2, `config` with a rule flag is refused, and `unmount --discard`, `rebase` and `checkpoint` of a mount with a pending commit exit 76 on a healthy cluster.
- **Cause:** Version 1 must apply the log exactly as the release does, or a mixed cluster would diverge.
- **Why no fix:** A leader of this build refuses the wrong commits. A follower must apply what an earlier leader appends, and version 1 has no record for the rest.
- **Test:** `TestVersion1DeletesADirectoryThatAnotherCommitCreated` in `test/knownbugs`, as an expected failure.

### 6. [A running overlay mount reads wrong bytes](bugs/running-mount-reads-a-damaged-cache.md)

- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Suggested fix:** fs-verity on complete segments, where the file system has it.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.

### 7. [An edit that a power loss tore is committed](bugs/torn-uncommitted-edit-is-committed.md)

- **Trigger:** A file was written after the mount's last commit and not synced, and is left empty (if new) or as a prefix. Or its writeback failed while the executor was dead.
- **Cause:** An empty new file, or a prefix that is no shorter than the saved file, looks like the run's edit. The kernel reports a writeback error only until some program has seen it.
- **Suggested fix:** Refuse every uncommitted change after an unclean shutdown, until the caller confirms it.
- **Test:** None. What a power loss leaves depends on the timing of writeback.

### 8. [A stale build output looks current](bugs/stale-outputs-look-current.md)

- **Trigger:** A script's output is committed beside another run's change of its input, or `commit --path` saves an output without its source.
- **Cause:** An undeclared output looks exactly like a source, and `commit --path` does not compare an output with the unsaved changes of its prerequisites.
- **Suggested fix:** Three general rules were tried and fail (`journal/modification-times.md`). For `commit --path`, save a build target with an old time if a prerequisite stays unsaved.
- **Test:** `TestUndeclaredOutputOfAnOldInputLooksCurrent`, `TestOutputCommittedWithoutItsSourceLooksCurrent` in `test/knownbugs`, as an expected failure.

### 9. [A purge omits a fork that has the content](bugs/purge-omitted-holders.md)

- **Trigger:** Release 1e12859 made the fork from a workspace of small files, the fork's generation 1 was collected, and it has none of the source's files unchanged.
- **Cause:** The fork copied inline chunks and shares no pack, and collection erased its origin. Only an equal file links the two (Q5).
- **Why no fix:** Comparing chunk hashes alone would list every old workspace that has one common file. Once the source's generations are collected, the state equals that of two unrelated imports.
- **Test:** `TestPurgeOmitsAForkOfVersion1ThatRenamedTheFile` in `internal/storage/state`, as an expected failure.

### 10. [A purge overlooks files that an unmount kept](bugs/unmount-keeps-foreign-files.md)

- **Trigger:** A copy mount has old or unreadable entries of another user than its owner. `unmount` keeps them, and only logs that.
- **Cause:** The executor deletes only what the owner may, and then drops the mount's record (Q4, Q5).
- **Suggested fix:** Return the kept path, and list it in `remaining` until it is gone.
- **Test:** None. The tester's own case is fixed, and this remainder is known from the code.

### 11. [`log` lacks a commit that is applied later](bugs/log-misses-a-commit-in-transit.md)

- **Trigger:** Its executor died while the request was still in the network, or returns and is told to commit again.
- **Cause:** A read of the log does not use up the key (C21).
- **Suggested fix:** A lookup by key that records a refusal.
- **Test:** None. It needs a proxy that holds one request.

### 12. [An executor follows a run's symbolic link](bugs/link-in-another-executors-mount.md)

- **Trigger:** A run on one executor makes `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saves that directory (T4).
- **Cause:** An executor recognizes only its own mounts.
- **Suggested fix:** Mark each mount's root, so that any executor recognizes it.
- **Test:** `TestImportFollowsALinkInAnotherExecutorsMount` in `test/knownbugs`, as an expected failure.

### 13. [A run reaches another run's mount or socket](bugs/run-races-with-isolation.md)

- **Trigger:** Both have one user, and the first opens the new path before it is hidden, or a second executor of the machine makes it. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **Suggested fix:** Create all mounts and sockets below one directory that is hidden from the start.
- **Test:** `TestRunReadsALaterCopyOfASecondExecutor` in `test/knownbugs`, as an expected failure.

### 14. [A run works in the host's directory in place of its snapshot](bugs/run-reaches-a-replaced-path.md)

- **Trigger:** During `run --at PATH`, remove `PATH` on the host and create it again, replace a link in it, or mount over a parent. The command reads and writes the host's directory, and the run exits 1 (A15).
- **Cause:** The snapshot is bound over the host's directory entry, and the kernel detaches it when that is removed.
- **Why no fix:** Only a private tmpfs over every ancestor makes the path independent of the host, and files that the command creates in those, such as `/tmp`, would vanish with it.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.

### 15. [After a reboot, an overlay mount is an empty directory](bugs/unrecovered-mount-is-empty.md)

- **Trigger:** Its executor has not started yet, or cannot cover the target of a mount that it has not recovered.
- **Cause:** The mount point is a plain directory (P2). The executor covers it at its start, unless it is itself a mount point or on a full disk.
- **Suggested fix:** Make the covered directory inaccessible when the mount is made.
- **Test:** `TestMountIsEmptyBeforeTheExecutorStarts` in `test/knownbugs`, as an expected failure.

### 16. [`unmount` or `rebase` ends a mount that is in use](bugs/unmount-misses-users.md)

- **Trigger:** The executor is not root and the process is another user's, or a reader is in a bind mount that was detached.
- **Cause:** Neither user is visible to the executor in `/proc` (M22).
- **Suggested fix:** None is known without privilege. Compare the devices of all processes' descriptors for the second case.
- **Test:** `TestUnmountMissesAReaderInADetachedMount` in `test/knownbugs`, as an expected failure.

### 17. [`cleanup` unmounts the mount of a live run](bugs/cleanup-unmounts-a-run-without-a-ttl.md)

- **Trigger:** A `run --ttl 0` is older than `--older-than`, has no changes, and has no file or working directory in its mount.
- **Cause:** Without a TTL, nothing tells the executor that the run lives (M30).
- **Suggested fix:** Let `run` keep a descriptor of the mount's root open until it commits.
- **Test:** `TestCleanupUnmountsALiveRunWithoutATTL` in `test/knownbugs`, as an expected failure.

### 18. [A different request with a used request ID is replayed, not refused](bugs/reused-request-id-is-not-refused.md)

- **Trigger:** `create` repeats an ID with another `--from` directory, or `commit` with other preconditions. It exits 0 with the first result and `replayed: true`.
- **Cause:** The comparison with the first request covers neither the source directory nor the preconditions (V10).
- **Suggested fix:** Record both with the result, and compare them.
- **Test:** `TestCreateFromAnotherDirectoryIsReplayed` in `test/knownbugs`, as an expected failure.

### 20. [A read-only mapping shows old bytes](bugs/stale-mapping-after-copy-up.md)

- **Trigger:** On the overlay backend, a file is mapped before its first open for writing.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up. Commits save the new bytes.
- **Suggested fix:** None is known short of copying every file, which the copy backend does.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.

### 22. [A healthy mount is refused as `base_damaged`](bugs/check-for-torn-files-refuses-too-much.md)

- **Trigger:** Empty a file, sync, reboot, and `commit`. A copy on another file system than ext4, XFS or Btrfs, or without sysfs, also takes a new mount namespace for a reboot.
  Or mount, let another program's writeback fail on that file system, and mount again within 10 s (M8, X1).
- **Cause:** Such a file looks torn. `clearOldError` runs at most once in 10 s for a device.
- **Suggested fix:** Consume the old error for each new mount. The bug's file says why a record of a clean shutdown was rejected.
- **Test:** None. The second case needs a failing device within a time window, and the first is the check's intended behavior.

### 23. [A resumed checkpoint conflicts where its original merges](bugs/resumed-mount-cannot-merge.md)

- **Trigger:** `rebase --live`, and append to a file. Another commit appends, and the retention passes. `checkpoint`, and resume on another executor: `commit --merge union` exits 3 (CP4).
- **Cause:** A live rebase pins nothing, and only the original's cache has the common ancestors.
- **Suggested fix:** Store them in the checkpoint.
- **Test:** `TestCheckpointAfterCollectionLacksTheAncestorOfALiveRebase` in `test/knownbugs`, as an expected failure.

### 24. [A mount within its size limit cannot be rebased or resumed](bugs/moved-files-exceed-the-size-limit.md)

- **Trigger:** It has a large sparse file, or a second hard link to a large file of its base.
- **Cause:** The new mount gets a dense copy of each changed file, and gives a `no_space` that no retry ends (Q8).
- **Suggested fix:** Keep holes, and exempt every link.
- **Test:** `TestRebaseWritesASparseFileDensely` in `test/knownbugs`, as an expected failure.

### 25. [Mounts and rebases fail with `no_space` in a cache that has room](bugs/cache-and-limit-refusals.md)

- **Trigger:** A mount that is rebased often fills a small cache with dead segments.
- **Cause:** `Pin.Attach` pins every current segment (K5, K6).
- **Suggested fix:** Pin only the segments that the tree uses.
- **Test:** `TestRebasedMountPinsDeadSegments` in `test/knownbugs`, as an expected failure.

### 27. [A command outlasts `--timeout` or SIGTERM](bugs/commands-outlast-their-bounds.md)

- **Trigger:** `ls`, or a command with `2>&1`, writes to a stalled pipe. A paused executor adds 5 s to `mount` and 10 s to `run`. Silent storage ends a commit after 26 s, not 20. A stalled import keeps a stopped executor's process.
- **Cause:** Results and errors are written without a bound; the clean-up after a cancelled mount has its own timeout; retry loops check their limit only between attempts; and the kernel waits for a FUSE source (A6, A7, A20).
- **Suggested fix:** Bound those writes, keep a part of `--timeout` for the clean-up, and give each call one outage deadline.
- **Test:** `TestMountOutlastsItsTimeoutWhileTheExecutorIsPaused` in `test/knownbugs`, as an expected failure.

### 28. [`unmount` and `rebase` are `busy` because of an unrelated run](bugs/host-mount-is-busy-under-run-at.md)

- **Trigger:** `mount WS /workspace`, start `run OTHER --at /workspace -- sleep 60`, and `unmount /workspace`: exit 75 (M23).
- **Cause:** The mount's directory is the run's mount point, and `run` holds it open.
- **Why no fix:** The refusal keeps the run from losing its snapshot.
- **Test:** `TestRunAtAMountsPathMakesThatMountBusy` in `test/knownbugs`, as an expected failure.

### 31. [A rerun executes a third time](bugs/leader-change-drops-a-reservation.md)

- **Trigger:** The leader dies while a rerun holds a reservation and another run waits for it (X20).
- **Cause:** Reservations are only in the leader's memory. The new leader grants the first request that arrives, which may be the waiter's.
- **Suggested fix:** Let a new leader accept only renewals of granted reservations for its first 2 s.
- **Test:** `TestNewLeaderGrantsAHeldReservation` in `test/knownbugs`, as an expected failure.

## Leads

Nobody has reproduced these on the current code. Most come from reading it.

Mounts:

- After a restart from an older data directory, a copy's rebase may bring back an empty directory that the run deleted.
- Before Linux 6.5, a rebase briefly exposes an empty, writable mount point. `umount -l` and a restart may put two writable overlays on one upper directory.
- A live rebase renames into a mounted overlay's upper directory, which the kernel calls undefined. It removed a run's FIFO once.
- Killing the device server while it holds an ended mount with waiting reads may leave it unkillable. A paused one may block complete mounts through `ReportFill`.
- A lazy mount that had been read completely gave `EIO` once, after executor kills, an expired lease and collection.
- Very deep trees exhaust descriptors in a capture and in `RemoveTree`. An executor dies of SIGPIPE when the reader of its standard error goes away.

Commits and checkpoints:

- Go's `CommitOptions.Paths` with an empty, non-nil slice commits everything.
- `run --read-only --checkpoint` left its mount without a TTL once.
- A checkpointed change that is absent during a rebase (`git stash`, rebase, `git stash pop`) may lose its change set, so that a union doubles it (CP5).
- A checkpoint forgot once that a directory was replaced with equal content: the original conflicted, and the resumed mount committed.
- A rerun's commit is admitted on all of its paths, so it can cost the holder of another path a third execution (X20).
- After a lost reply, the repeat of an applied commit exited 1 once, because the mount's parent had been moved. A Python `with` block once ended with `OutcomeUnknownError` after a later commit had succeeded.
- On a slow link, an upload of 512 MiB may outlast its receipts, and never succeed.

Storage and operations:

- A removal with one emptied and one dead node. A flipped bit in `members.json` together with an old disk. A leader without free descriptors keeps leading.
- A full identity directory on a copy-on-write file system may still stop a node at a membership change. An executor under a quota is fixed only by the code.
- A restore under a shorter `--retention` collects the backup's history at once. Backups of old and new binaries in one location may be pruned out of order.
- Receipts are not authenticated, so an executor that forges one may keep nodes `recovering` until its workspace is deleted and collected.
- With a quota of 120 MB on all three nodes, a cluster stopped twice. The fault suite stalled once under heavy load after a stop, a power loss and a pause; its logs were not kept.
- `commit --to-fork` may acknowledge a fork that shares a lost pack.
- A workspace whose retention has ended cannot be purged, and its content stays in caches. A purge may finish while a lost but partly readable pack has the content.
- A revoked executor passed `/readyz` once. A duplicated identity that starts within 5 s of an election can release pins once.
- A node exits if a full disk is reported at `fsync`. A storage node's memory rose by 1.6 MB a minute in a soak at the last release, and an accepted 16 MB commit's memory is unmeasured.

[earlier-findings.md](earlier-findings.md) marks further documented limits and tolerant tests as open.

Not tried: executors without root under faults, `--external-device-server`, real S3, a real divergence and its repair, and membership changes and partitions in a cluster of mixed versions.
