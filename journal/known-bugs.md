# Known bugs

Every open bug, worst first, for testers. IDs such as P1 are those of [promises.md](promises.md), whose last section lists the limits that the documents state.
[bugs/](bugs/) also has the fixed bugs, which show where to look for more.

## Open

### 1. [Unsaved writes are lost, and the mount can only be discarded](bugs/full-disk-loses-writes-of-a-volume.md)

- **Trigger:** Another program fills the executor's disk under an overlay mount that has a size limit, as each has by default.
- **Cause:** The volume is an ext4 in a sparse file, which has accepted writes that it cannot store (M8). Nothing wrong is committed.
- **Suggested fix:** Allocate every block that ext4 may choose, or use project quotas. The bug's file says why neither was done.
- **Test:** `TestFullDiskLosesAcceptedWritesOfAVolume` in `test/knownbugs`, as an expected failure.

### 2. [Some bugs of the last release last until the upgrade is complete](bugs/release-bugs-during-an-upgrade.md)

- **Trigger:** Keep one storage node at 1e12859. Two mounts create `queue/` and commit, and the first deletes it: exit 0 (P3). A commit of over 1,024 paths can likewise orphan a concurrent commit's file.
  A rebase unpins its mount's commits, a raised retention misses a generation, `base_expired` uses up a request ID, and `declare-lost` refuses no earlier mount.
  At any version, the release's `config` replaces all kinds of rule, and clients that do not acknowledge a result lose it with its reply.
- **Cause:** Version 1 must apply the log exactly as the release does, or a mixed cluster would diverge.
- **Suggested fix:** None in the state machine. The leader could refuse the affected commits until version 2 is active.
- **Test:** `TestVersion1DeletesADirectoryThatAnotherCommitCreated` in `test/knownbugs`, as an expected failure.

### 3. [A commit is saved without its preconditions and request ID](bugs/plain-commit-after-an-unstored-request.md)

- **Trigger:** Pause the executor, let `commit --require-unchanged input` exit 76, and kill and restart the executor. A plain `commit` exits 0 although `input` changed (C3, X8).
- **Cause:** The executor has no record of the first request, so the second is a new one.
- **Suggested fix:** Let the client record the request before it sends it, or let a mount carry its preconditions.
- **Test:** `TestPlainCommitAfterAnUnstoredRequestDropsItsPrecondition` in `test/knownbugs`, as an expected failure.

### 4. [A running overlay mount reads wrong bytes](bugs/running-mount-reads-a-damaged-cache.md)

- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Suggested fix:** fs-verity on complete segments, where the file system has it.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.

### 5. [A rebase brings back a file that the run deleted](bugs/rebase-after-an-older-disk-undoes-a-deletion.md)

- **Trigger:** Copy backend: save the executor's data directory, commit a new file, restart from the saved directory, delete the file, and `rebase`. It exits 0, and the file is back (X21).
- **Cause:** The older ledger does not know the commit, so the file's absence is no change.
- **Suggested fix:** Make every path of a forgotten commit conflict in a rebase unless the mount equals the head there.
- **Test:** `TestRebaseAfterAnOlderDataDirectoryUndoesADeletion` in `test/knownbugs`, as an expected failure.

### 6. [A stale build output looks current](bugs/stale-outputs-look-current.md)

- **Trigger:** A script's output is committed beside another run's change of its input, or `commit --path` saves an output without its source.
- **Cause:** An undeclared output looks exactly like a source, and `commit --path` does not compare an output with the unsaved changes of its prerequisites.
- **Suggested fix:** Three general rules were tried and fail (`journal/modification-times.md`). For `commit --path`, save a build target with an old time if a prerequisite stays unsaved.
- **Test:** `TestUndeclaredOutputOfAnOldInputLooksCurrent`, `TestOutputCommittedWithoutItsSourceLooksCurrent` in `test/knownbugs`, as an expected failure.

### 7. [A purge omits a fork that has the content](bugs/purge-omitted-holders.md)

- **Trigger:** The last release made the fork from a workspace of small files, and the fork's generation 1 was collected.
- **Cause:** The fork copied inline chunks and shares no pack, and collection erased its origin, so nothing links the two (Q5).
- **Suggested fix:** Compare chunk hashes with each fork of version 1 whose origin is unknown.
- **Test:** None. It needs the release's binary; `test/upgrade` could host one.

### 8. [`log` lacks a commit that is applied later](bugs/log-misses-a-commit-in-transit.md)

- **Trigger:** Its executor died while the request was still in the network, or returns and is told to commit again.
- **Cause:** A read of the log does not use up the key (C21).
- **Suggested fix:** A lookup by key that records a refusal.
- **Test:** None. It needs a proxy that holds one request.

### 9. [An executor follows a run's symbolic link](bugs/link-in-another-executors-mount.md)

- **Trigger:** A run on one executor makes `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saves that directory (T4).
- **Cause:** An executor recognizes only its own mounts.
- **Suggested fix:** Mark each mount's root, so that any executor recognizes it.
- **Test:** `TestImportFollowsALinkInAnotherExecutorsMount` in `test/knownbugs`, as an expected failure.

### 10. [A run reaches another run's mount or socket](bugs/run-races-with-isolation.md)

- **Trigger:** Both have one user, and the first opens the new path before it is hidden. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **Suggested fix:** Create all mounts and sockets below one directory that is hidden from the start.
- **Test:** None. The symptom is a race.

### 11. [A run reads and writes the host's directory in place of its snapshot](bugs/run-reaches-a-replaced-path.md)

- **Trigger:** Its `--at` path is removed or replaced on the host. The run is then refused at its end, and commits nothing.
- **Cause:** The kernel detaches a bind mount whose mount point is removed in another namespace (A15).
- **Suggested fix:** Always put the mount point on a private tmpfs.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.

### 12. [After a reboot, an overlay mount is an empty directory](bugs/unrecovered-mount-is-empty.md)

- **Trigger:** Its executor has not started yet, or cannot cover the target of a mount that it has not recovered.
- **Cause:** The mount point is a plain directory (P2). The executor covers it at its start, unless it is itself a mount point or on a full disk.
- **Suggested fix:** Make the covered directory inaccessible when the mount is made.
- **Test:** `TestMountIsEmptyBeforeTheExecutorStarts` in `test/knownbugs`, as an expected failure.

### 13. [`unmount` or `rebase` ends a mount that is in use](bugs/unmount-misses-users.md)

- **Trigger:** The executor is not root and the process is another user's, or a reader is in a bind mount that was detached.
- **Cause:** Neither user is visible to the executor in `/proc` (M22).
- **Suggested fix:** None is known without privilege. Compare the devices of all processes' descriptors for the second case.
- **Test:** None. Both cases are known only from the code.

### 14. [`cleanup` unmounts the mount of a live run](bugs/cleanup-unmounts-a-run-without-a-ttl.md)

- **Trigger:** A `run --ttl 0` is older than `--older-than`, has no changes, and has no file or working directory in its mount.
- **Cause:** Without a TTL, nothing tells the executor that the run lives (M30).
- **Suggested fix:** Let `run` keep a descriptor of the mount's root open until it commits.
- **Test:** `TestCleanupUnmountsALiveRunWithoutATTL` in `test/knownbugs`, as an expected failure.

### 15. [A read-only mapping shows old bytes](bugs/stale-mapping-after-copy-up.md)

- **Trigger:** On the overlay backend, a file is mapped before its first open for writing.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up. Commits save the new bytes.
- **Suggested fix:** None is known short of copying every file, which the copy backend does.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.

### 16. [A resumed checkpoint conflicts where its original merges](bugs/resumed-mount-cannot-merge.md)

- **Trigger:** `rebase --live`, append to a file, and `checkpoint`. Another commit appends, and the retention passes. On another executor, the resumed mount's `commit --merge union` exits 3 (CP4).
- **Cause:** A checkpoint pins only the first base and the mount's commits, and stores only the chunks that the mount shows.
- **Suggested fix:** Store the saved content of each changed path that a live rebase brought in, or pin that generation.
- **Test:** `TestResumedMountLacksTheAncestorOfALiveRebase` in `test/knownbugs`, as an expected failure.

### 17. [Stalled imports block an executor's commits](bugs/stalled-imports-block-commits.md)

- **Trigger:** 32 imports read a source that does not answer, also after their timeouts. SIGTERM then does not end the executor.
- **Cause:** `limitCapture` has one semaphore for imports and mounts, and holds it across system calls that no context ends (X1, A20).
- **Suggested fix:** Give imports a limit of their own, and bound the wait at shutdown.
- **Test:** `TestCancelledImportsOfAStalledSourceBlockCommits` in `test/knownbugs`, as an expected failure.

### 18. [A command outlasts `--timeout` or SIGTERM](bugs/commands-outlast-their-bounds.md)

- **Trigger:** `export` writes to a stalled reader; `run` adopts a daemon that its caller started before `exec`; or a `--lazy` run reads while the executor is paused.
- **Cause:** A blocking `write`; the whole process is the subreaper; and `run` waits without a bound for a process that it has killed (A6, A13).
- **Suggested fix:** Write from a goroutine, make an intermediate process the subreaper, and stop waiting some seconds after SIGKILL.
- **Test:** `TestExportIgnoresSIGTERMWhileItsReaderIsStalled` in `test/knownbugs`, as an expected failure.

### 19. [A valid mount, rebase or unmount is refused](bugs/cache-and-limit-refusals.md)

- **Trigger:** A mount that is rebased often fills a small cache with dead segments, or an excluded file exceeds a workspace's limits.
- **Cause:** `Pin.Attach` pins every current segment (K5, K6), and `unmount` captures excluded paths (M21).
- **Suggested fix:** Pin only the segments that the tree uses, and pass the capture options to `unmount`.
- **Test:** `TestRebasedMountPinsDeadSegments`, `TestExcludedFileAboveTheLimitBlocksUnmount` in `test/knownbugs`, as an expected failure.

## Leads

Nobody has reproduced these on the current code. Most come from reading it.

Mounts:

- An uncommitted edit may be committed damaged if another program consumed its writeback error while the executor was dead.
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
- On a slow link, an upload of 512 MiB may outlast its receipts, and never succeed.

Storage and operations:

- A removal with one emptied and one dead node. A flipped bit in `members.json` together with an old disk. A leader without free descriptors keeps leading.
- A full identity directory on a copy-on-write file system may still stop a node at a membership change. An executor under a quota is fixed only by the code.
- A restore under a shorter `--retention` collects the backup's history at once. Backups of old and new binaries in one location may be pruned out of order.
- `verify` checks one replica's metadata, and skips deleted workspaces. `commit --to-fork` may acknowledge a fork that shares a lost pack.
- A workspace whose retention has ended cannot be purged, and its content stays in caches. A purge may finish while a lost but partly readable pack has the content.
- A revoked executor passed `/readyz` once. A duplicated identity that starts within 5 s of an election can release pins once.
- A node exits if a full disk is reported at `fsync`. A storage node's memory rose by 1.6 MB a minute in a soak at the last release, and an accepted 16 MB commit's memory is unmeasured.

Not tried: executors without root under faults, `--external-device-server`, real S3, a real divergence and its repair, and membership changes and partitions in a cluster of mixed versions.
