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
| minio-go 7.4.1 | `listObjectsV2`, `EnvAWS` | `objectstore`, `backup` |

The Linux files came from different releases, and the tests ran on 7.3 only. Not read: Connect's source, the S3
specification, Pebble's ingestion, and overlayfs's copy-up and rename.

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

1, 2, 3 and 8 were reproduced before any change. The others come from reading.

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

## Test coverage

The role check had been tested only on a handler made for the test; `TestEndpointsRefuseTheWrongRole` now calls real nodes.
`TestLinkSwappedInAtTheTargetPath` replaces a mount's parent by a link. Backup records, restored rows, pack records,
consensus records and IDs gained fuzz targets, and the identity directory a fixture. None of these found a fault, but
only two of the targets ran beyond their seeds, for 5 s each. `members.json` has no version number: a field that a build does not know is refused by name.
