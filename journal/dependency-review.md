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
| 3 | go-fuse negotiates passthrough by default, which counts as a level of file system stacking. | A lazy mount used both levels, so no sandbox could put an overlay on it. | Passthrough is disabled. `TestLazyMountCanBeALowerLayer` |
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
