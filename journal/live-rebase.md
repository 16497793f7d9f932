# Live rebase and the freezer

An agent's shell has its working directory in the mount, so a rebase, which replaces the mount, was always `busy`. A database that was being written could be saved only
as it happened to be read, and usually not at all, because its chunks changed between the capture and the upload.

## The freezer

Both need the run to stand still. `SIGSTOP` is visible to parents and shells, and races with `fork`. The cgroup freezer has neither problem.
The kernel's documentation and `kernel/cgroup/freezer.c` gave three rules:

- Version 2 reports a cgroup with descendants as frozen when either its own tasks or all descendants are. So every descendant and thread is checked.
- A freeze is one bit, not a count. Two mounts of one run could thaw each other, so a freeze holds `flock` on the control file, and restores the bit that it found.
- Version 1 has no notification, so both versions poll, from 20 us. A freeze of a sleeping shell takes 0.2 to 1 ms.

The executor needs five files of this interface, and so uses no cgroup library. A process that waits for missing content does not stop, and gives `busy` after 1 s on both versions.

A capture holds hashes and reads data later. Keeping the run frozen until the upload ends would tie it to the network, so the changed chunks are copied to a temporary file:
first without the freeze, and then only what has changed since. Chunks that are saved already are read from the cache or storage.

## Commit state

The mount keeps its pin, and the rebase is stored as saved paths with a floor for their base generation. Commits, checkpoints and recovery then need no second kind of base.
Storage judged three things by the pinned generation: replaced directories, stale build outputs, and `base_generation`. After a live rebase those would have conflicted
or been omitted forever, so a commit names its `rebased_generation`.

Nothing pins that generation, and a merge needs it as the common ancestor. Copying each incoming file into the mount store would sync it twice, so the cache holds a view of it.

## Changing the files

| option | why not |
| --- | --- |
| write the files while the run is frozen | The freeze grows with the bytes, and a full disk leaves a mixture. |
| stage them in a directory of the mount | The run sees it, and `git add -A` takes it. |
| rename them into the upper directory | The overlay has cached the old names. |
| `O_TMPFILE` and `linkat` | Does not survive a crash, and Linux 6.1 lacks it on overlays. |

So they are staged beside the upper directory. During the freeze that one directory moves into it, under a random name that the overlay has never looked up, and
each file is renamed through the overlay. The kernel's documentation leaves changes under a mounted overlay undefined; this is the smallest one, and all that the run can see goes through the overlay.

A review of that rename found no wrong result, and no way to avoid it with the present layout:

| what an overlay caches | why it stays right |
| --- | --- |
| names, also missing ones | The name is random, and first looked up after the rename. |
| the listing of an open directory | It lacks the staged directory, as it should. Each later rename and the final removal go through the overlay, and invalidate it. |
| the `trusted.overlay.*` attributes | Staged files have none, like files that a run creates. |

`UpdatesCachedListingsAndMissingNames` in `test/longrun` checks the first two on each kernel that runs it. The defined alternative is to publish only a subdirectory of each overlay, and to stage beside it.
That changes every image and upper directory, and was not built.

The journal's name is its state, and it is on the file system of the files, so one `rename` orders it against the run's later writes with no `fsync` in the freeze.

## Size limit

The limit rises by what a rebase adds, less what it replaces, so the run's remaining room stays the same. A volume is only up to twice its limit, and growing a mounted ext4
needs `CAP_SYS_RESOURCE`, which containers lack. A mount with a cgroup therefore takes a volume of the default size. Its inodes are then bounded by refusing it blocks.

## Speed

The target is twice a warm mount for 20 files in LARGE. These are medians in ms with 80,000 files, on 32 cores at a load of 25 to 55.

| design | live rebase | frozen | mount |
| --- | --- | --- | --- |
| first: `fsync` of each staged file, and a whole capture during the freeze; the mount gains 40 files a round | 47 | 14.4 | 8.9 |
| the same with one `syncfs` | 46 | 13.1 | 8.4 |
| the sync follows the reply, and the freeze examines only the affected paths; the same mount | 21 | 5.9 | 7.8 |
| the same, first rebase of a mount | 17.7 | 8.0 | 7.8 |
| and directories are copied up before the freeze | 18.0 | 4.6 | 8.8 |

By the trace, the sync was 8 ms, and the second capture 8 ms. A volume is an ext4 in ordered mode, so starting the writeback is enough before the renames.
Any other file system still syncs first. Copying up early gained nothing in total, and stays because it shortens the freeze.

**The target is missed** for a client that is already connected: see [the measurements](#measurements). What remains, in ms:

| read the head | plan | copy up about 45 directories, beside writing the files | freeze | check the paths and their users | rename |
| --- | --- | --- | --- | --- | --- |
| 2.4 | 1.7 | 5 | 0.9 | 2.5 | 1.4 |

A mount stacks one cached layer, whereas a live rebase must create every directory above each file in the upper directory. Spreading those copy-ups over threads gained about 0.5 ms.

## What the tests found

A property test gives a live and a plain rebase the same random edits, and compares every verdict and all content.

- A rebase that changed no file had no journal, and a deferred write of its state. A kill right after the reply undid it.
- A directory that the run had replaced by one of equal content stayed replaced after upstream's files came into it, and caused a false conflict.

In the ten-minute run of 150 runs, a commit became visible after 44 ms at the median and 269 ms at p99 while the machine had a load of 110 to 340. On the idle machine it took 11 and 17 ms.

## Measurements

On a 32-core AMD EPYC VM with Linux 7.3, the overlay backend and three storage nodes. Ranges are over three runs, of medians unless they say otherwise.

```sh
go test -tags integration ./test/longrun -run '^$' -bench LiveRebase -benchtime 25x
go test -tags integration ./test/longrun -v -run 'Freezer/overlay/v2/Saves' -saves 1000
go test -tags integration ./test/longrun -v -run Memory -runs 150 -duration 10m -faults 20 -timeout 20m   # needs 6 GB of disk
go test -tags integration ./test/longrun -run Agrees -seeds 100
```

| a commit of 20 files in LARGE (80,000 files, 2 GB) | Go client | command line, on a busy host |
| --- | --- | --- |
| a warm mount of it | 6.8 to 9.8 ms | 38 to 64 ms |
| a live rebase onto it | 17.5 to 18.6 ms, of which 4.2 to 4.4 ms frozen | 47 to 74 ms |
| the same, in a mount that follows 50 such commits | 23 to 25 ms | |

A 1.2 MB SQLite database under 100 transactions a second was saved 1,000 times in each of two journal modes. Every save succeeded at the first try, passed
`integrity_check` and had every earlier transaction. With the machine at a load above 100, the run was frozen for 3 ms at the median, 22 ms at p99 and at most 53 ms.
On a machine of its own, over 300 saves, that was 1.7 to 2.7 ms, 5.9 ms and 8.6 ms.

150 runs on three executors appended to one JSON Lines file and updated their keys of one JSON file, with 20 commits a second and a live rebase after each.
In ten minutes with 20 kills and pauses of storage nodes and executors, 12,172 commits lost and duplicated nothing, and no run was rerun.
Outside the faults, a run that follows commits with `watch` saw one 11 ms after its proposal at the median, and 17 ms at p99. That is one run, on an otherwise idle machine.

## Details

[The manual](../docs/long-runs.md) has the rules. These hold too:

- A live rebase drops a lock file, socket or FIFO if upstream deletes its directory or takes its name.
  It separates a hard link whose name upstream changes, or gives another time than the other names.
- An ordinary rebase keeps hard links among the changed files of an overlay, and separates the others.
- In the pool, and on Btrfs, F2FS and ZFS, a live rebase syncs that file system while the run is frozen.
- A cgroup that has been removed has no process, so the call proceeds.
