# The code against its dependencies

[erofs-last-name.md](erofs-last-name.md) was a wrong answer that every test had passed, and that one function of the kernel
explained. So the code that relies on another project's behavior was read beside that project's source.

## What was read

| dependency | source | our code |
| --- | --- | --- |
| EROFS | Linux `fs/erofs/{inode,namei,fileio}.c`; excerpts of the chunk mapping and the device scan | `snapshot/erofs`, `overlay/layer.go` |
| overlayfs | Linux `Documentation/filesystems/overlayfs.rst` from directories to data-only layers; the lookup in `fs/overlayfs/namei.c` | `snapshot/overlay`, the capture code |
| credentials | an excerpt of Linux's `cap_task_fix_setuid` | `snapshot/credentials.go` |
| raft 3.7.0 | `Ready` in `rawnode.go`; the contract of `AsyncStorageWrites` in `raft.go` | `consensus/replica` without `recovery.go`; `persist.go`, `loop.go`, `snapshot.go` |
| Pebble 2.1.7 | `ApplyNoSyncWait`, `Close`, the callers of `BackgroundError`, `Marker.Move` and its callers, `vfs.OnDiskFull` | `consensus/store`, `mountstore`, `state/{store,rows,machine}.go` |
| go-fuse 2.12.1 | `NewServer`, `Serve`, `doInit`, the read handlers; an excerpt of Linux's `process_init_reply` | `snapshot/lazyfs` |
| minio-go 7.4.1, which the AWS SDK has since replaced | `listObjectsV2`, `EnvAWS` | `objectstore`, `backup` |

A second pass read the rest:

| dependency | source | our code |
| --- | --- | --- |
| EROFS | `erofs_fs.h` and `erofs.rst`; excerpts of readahead in `fs/iomap/buffered-io.c` | `snapshot/erofs`, `overlay/layer.go` |
| overlayfs | `copy_up.c` from the data copy on; removal, redirects and rename in `dir.c` | `snapshot/{walk,resolve,scanner}.go`, `overlay` |
| raft 3.7.0 | `Step`, `hup`, `reset`, `loadState`, `handleHeartbeat` | `replica/{recovery,election,snapshot}.go` |
| Pebble 2.1.7 | `handleIngestAsFlushable` and the condition under which it is used | `consensus/snapshot.go`, `store/snapshot.go` |
| Connect 1.21.1 | `duplex_http_call.go`; the unary call; the decoding of requests, errors and stream ends; the timeout header | `apierror`, `client`, `storageclient` |
| S3 | excerpts of Amazon's and Ceph's lists of error codes | `objectstore`, `backup` |

The Linux files came from different releases, some of them old. The AWS SDK's source was not read, and nothing ran against Amazon's own service.

## Mismatches

| | the dependency | the effect | fix and test |
| --- | --- | --- | --- |
| 1 | Pebble writes a new manifest at each start and then a marker that names it, with no directory sync between them. | The Raft store worked around that, and the mount store did not. After a simulated power loss during a start, it could not be opened. | Both use `internal/pebblefs`. `TestPowerLossDuringAStartKeepsTheMounts` |
| 2 | A link in `/proc` leads to its target with no check of the target's ancestors. | A user of the socket could import a directory below one that is closed to that user, through a descriptor of the executor (reproduced) or another process's working directory. | `RESOLVE_NO_MAGICLINKS`. `TestImportRefusesProcLinks` |
| 3 | go-fuse negotiates passthrough by default, which counts as a level of file system stacking. | A lazy mount used both levels, so no sandbox could put an overlay on it. | Passthrough is disabled. Its test was removed in 4c9567c. |
| 4 | `setfsuid` suspends `CAP_DAC_OVERRIDE` only in a change from user 0. | An executor that is not root but has capabilities would open a caller's paths with its own rights. | It refuses to act for other users. No test. |
| 5 | An S3 listing includes common prefixes and directory markers. | A marker `backups/` became the newest backup, whose missing record fails each later backup. | They are skipped. `TestListSkipsDirectoryMarkersAndPrefixes` |
| 6 | The S3 client is given a host, not a URL. | A path in `AWS_ENDPOINT_URL` was dropped silently. | It is refused. `TestEndpointWithAPathIsRefused` |
| 7 | A directory or bucket can hold other programs' files. | `--keep` deleted any unknown file under `packs/` or `state/`. | Only names of a pack's or page's form are deleted. `TestPruneDeletesOnlyUnusedObjectsOfBackups` |
| 8 | File-backed EROFS has no direct I/O. | Opening a base file with `O_DIRECT` fails with `EINVAL`. | Not fixed; stated in `docs/backends.md`. |
| 9 | iomap merges reads at adjacent sectors without comparing their devices. | **Wrong file content** over loop devices, on Linux 6.1. | [erofs-merged-reads.md](erofs-merged-reads.md) |
| 10 | Connect refuses a request above the size limit itself, so the error has no detail of ours. | Clients reported `outcome_unknown` for a request that was never handled, and nodes would repeat one. | `limit_exceeded`. `TestOversizedRequestIsRefusedWithCertainty` |
| 11 | S3 answers an expired token or a wrong region with status 400 or 301. | Every unlisted code was `unavailable`, which tells a supervisor to repeat the backup. | Errors are classified by status. `TestOnlyTransientFailuresAreRetryable` |
| 12 | As 7, under `backups/`. | A `README` there failed each later backup, and `--keep` could delete a foreign file. | Only names of a backup's form count. The test of 7. |
| 13 | overlayfs has `O_TMPFILE` on 7.3 and not on 6.1. | There such an open in a mount fails with `EOPNOTSUPP`. | Not fixed; stated in `docs/backends.md`. |

1, 2, 3, 8, 9, 10 and 13 were reproduced before any change. The others come from reading.

`vfs.OnDiskFull` retries a write once and an fsync never. So the executor still exits if the disk is full at an fsync,
or fills again just after the wait.

## What matched

- **EROFS.** The root's inode number is always 1, within its 16 bits. Chunk indexes follow a 64-byte inode, so they are
  aligned and none straddles a block. Device IDs stay within the kernel's mask. The upper bits of block addresses are
  zero, and no address equals the null address. Inline data stays in its inode's block. Names sort as unsigned bytes, as lookup compares
  them. New tests mount a 4 GiB file over 37 segments, link targets on both sides of each layout limit, and times before
  1970 and after 2106; they passed at once.
- **overlayfs.** Capture follows the kernel's order: opaque before redirect, a file's redirect only with metacopy, an
  absolute redirect from the root even below an opaque directory. Whiteouts in a lower layer occur only in merged
  directories, where `readdir` hides them. A file keeps its inode number across a copy-up. The warning against `metacopy=on`
  concerns writers of `trusted.*` attributes, which a run is not.
- **raft.** Votes and acknowledgements wait for every earlier write. `MustSync` is computed in asynchronous mode too, so
  deferring a write of the commit index alone is safe. One deviation is deliberate: `MsgStorageAppendResp` is delivered
  before the fsync. The library then reads those entries from our `Storage`, which keeps them in memory until they are durable, and
  `openLog` discards a log that is behind the applied state.
- **Pebble.** Values are copied before their closer or iterator is released. `SyncWait` precedes `Close`. Views and snapshot
  sessions end before the database closes. A canceled compaction is not a background error, so it does not stop a node.
  A restore flushes the state, which has no write-ahead log, before it writes the identity file.
- **Copy-up.** A file appears in the upper directory only when it is complete, and loses its metacopy attribute only after its data is copied.
  The lazy server's random generation keeps the file handles of an earlier server from matching. `TestRandomOperations` gained hole punching,
  writes through a mapping and extension by path. With those and linked `O_TMPFILE` files it passed 400 seeds on each of four variants.
- **Recovery.** A follower above the leader's term answers with `MsgAppResp`, which deposes it, and `reset` clears every `Match`.
  So no heartbeat can commit past the end of a rolled-back log. A follower is never ticked, so its lease would never end; `ForgetLeader` ends it.
- **Ingestion.** Pebble can queue an ingestion behind the memtable and rely on the write-ahead log, which the state lacks. That mode was already disabled.
  The code uses no Pebble checkpoint: its "checkpoint" is a flush.
- **Connect.** It sends a unary request on the caller's goroutine, so the record of "may have been sent" is complete when the call returns. A stream that
  ends without its final message is an error, never a clean end.

## Test coverage

The role check had been tested only on a handler made for the test; `TestEndpointsRefuseTheWrongRole` now calls real nodes.
`TestLinkSwappedInAtTheTargetPath` replaces a mount's parent by a link. Backup records, restored rows, pack records,
consensus records and IDs gained fuzz targets, and the identity directory a fixture. None of these found a fault, but
only two of the targets ran beyond their seeds, for 5 s each.

## A third pass

It covers mounts on demand, volumes, the freezer, live rebases, isolation, Git and backups. The suites also ran on Linux 6.1 and 6.12, where a failure led to the source.

| dependency | source | our code |
| --- | --- | --- |
| go-fuse 2.12.1 | `protocol-server.go`, `parseRequest`, `doInit`, the handlers of interrupts, reads and forgets | `executor/device` |
| loop devices | `loop_change_fd` and `loop_queue_work` in Linux 6.12 | `platform/loopdevice`, `snapshot/volume`, `overlay/loop.go` |
| the freezers | `cgroup_update_frozen`, `cgroup_propagate_frozen` and `wait_for_vfork_done` in 6.12; the last also in 6.1 | `executor/cgroup`, `freeze.go` |
| ext4, Btrfs | ordered data in `ext4_map_blocks`, `ext4_discard_work` and its caller in jbd2, `btrfs_record_unlink_dir` | `snapshot/update*.go`, `snapshot/volume` |
| overlayfs, inotify | the open flags and the callers of `fsnotify_open` in 6.1 and 6.12 | `snapshot/watch*.go` |
| mount namespaces | `listmount`, `statmount` and the `nsfs` iteration in 6.12 | `snapshot/usage` |
| SQLite | excerpts of `vdbeCommit`, and a trace of a commit to two databases | `snapshot/instant.go`, `pathrules` |
| TCP | the patch that added `TCP_RTO_MIN_US`; `tcp_delack_max` in 6.12 | `transport/tcp.go` |

These were read against their documented behavior only, without opening the source again: the kernel's side of FUSE, version 1's freezer, fanotify, EROFS, user and PID namespaces,
Git's index and repository layout, and the AWS SDK. Nothing uses Landlock.

### Mismatches

Each was reproduced before its fix.

| | the dependency | the effect | fix and test |
| --- | --- | --- | --- |
| 14 | An fsync on Btrfs persists one inode's changes, not the earlier ones of other directories. | **After a power loss, a live rebase's journal said "applied", and a file that it had deleted was back.** | `syncfs` before the last rename, also on F2FS and ZFS, which were not tested. `TestLiveRebaseOnBtrfsIsDurableWithItsJournal` |
| 15 | SQLite's journals name a super-journal by its absolute path, and count as committed if it is missing. | **A frozen capture of a transaction over two databases showed half of it in a mount at another path.** That was reproduced by killing SQLite and moving its directory. | The file is open exactly while the databases are written, so such a capture is repeated. `TestOpenSuperJournalOfSQLiteIsBusy` |
| 16 | Git creates `packed-refs.new` exclusively. | A frozen capture could save it, after which `git gc` and the deletion of a packed ref always fail. | It is a lock file, as are those of the sequencer, a rebase, a bisection and `AUTO_MERGE`. `TestRoles` |
| 17 | A parent in `vfork` counts as frozen, and sleeps uninterruptibly. | In a version 2 cgroup with descendants, the freeze timed out if it stopped a child before its `exec`. | The thread's wait channel is examined. `TestFreezeAcceptsAParentThatWaitsInVfork` |
| 18 | go-fuse's protocol server writes no reply if the largest possible one would not fit. | A `READDIR`, which a listing of the server's root through `/proc` sends, was never answered. | `EIO`. `TestRequestWhoseReplyExceedsTheBufferIsAnswered` |
| 19 | `listmount` takes the first mount on another namespace's initramfs for its root. | With a `/dev` left there, an unmount on 6.12 overlooked sandboxes, whose writes then failed. | A listing that is shorter than the namespace's count is repeated from the topmost mount. `TestSandboxKeepsMountBusy`, on such a machine |
| 20 | Before 6.15, an overlay takes no layer from a detached mount. | The probe for watches failed on 6.12, so each commit examined the whole upper directory. | It runs in the mount's private directory. `TestWatched*` pass there. On 6.1 they skip: it opens upper files with `FMODE_NONOTIFY`. |

Three failures on the older kernels were faults of tests:

| test | cause | change |
| --- | --- | --- |
| `TestCaptureIsAtomic`, 2 of 10 runs on 6.1 | A `chmod` to the same mode within one clock tick changes nothing, so the capture rightly succeeded. | It repeats the `chmod` until the ctime advances. |
| the same, 2 of 10 runs on 6.12 | It expected the token's last position. A capture shows the instant between its passes, and the last pass can move the token after visiting both directories. | It expects exactly that instant. The test then passed 30 of 30 runs on each kernel. |
| `TestPowerLossDuringALiveRebaseLeavesOneGeneration` | After the shutdown ioctl, both kernels discard the blocks that the aborted transaction freed, so a file whose deletion was lost read as zeros. A plain ext4 does that too, and 7.3 does not. A machine without power sends no discards. | It turns discards off just before the ioctl. |

### What matched

- **FUSE.** An interrupt that overtakes its request gets `EAGAIN`, and forgets get no reply. A read is never short.
- **Loop devices.** `LOOP_CHANGE_FD` needs a read-only device and an equal size, and freezes the queue for the switch.
- **ext4.** Ordered mode does not wait for the data of unwritten extents. Volumes are mounted `nodioread_nolock`, so staged files have none.
- **The version 2 freezer** reports a parent as frozen once its descendants are, whatever its own processes do. The code already checked each thread.
- **Git.** The index's variable-length prefixes, extended flags, sparse entries and `index.skipHash` are handled. A merge takes every unknown file for a conflict.

### Left as they are

- A live rebase moves one directory into the upper directory of a mounted overlay, which overlayfs calls undefined. Its name is random and was never looked up, so no cache has it.
  All later changes go through the overlay. The tests of live rebases pass on 6.1, 6.12 and 7.3.
- A socket bounds only its own delayed acknowledgements by its minimum retransmission timeout. A peer older than 6.15 keeps its longer delay, which can cause needless retransmissions. That was not measured.
- A merge does not count the branch in `BISECT_START` as checked out, as Git does. If the other side deletes it, `git bisect reset` needs an argument.
