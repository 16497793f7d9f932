# A verified cache with no fsync and no hashing on the mount path

The kernel serves mounts straight from segment files, unverified, and a hole in a segment reads as zeros. So I2 has to be decided
before the mount, in time that does not depend on the workspace's size, on files that the executor itself keeps appending to.

## Detecting outside changes

| option | verdict |
| --- | --- |
| hash on every mount | O(workspace). Kept for files whose stamp changed, and after a crash or reboot. |
| inotify, writing through a second link | Exact even during our own writes, but the default limit is 128 instances per user, fewer than the executors of one test. Not built. |
| immutable segments, merged geometrically | Exact, but each merge retires the layers over its inputs, and rebuilding a base image takes about 500 ms. Not built. |
| **inode, size, mtime and ctime** | Two `stat` calls per segment. Chosen. |

A stamp has two weaknesses, and each got its own remedy.

- Before Linux 6.13, a write in the same clock tick as ours leaves the times equal. After each of our writes the modification time is set to 1 s, so any other write moves it.
- Our own write hides a simultaneous one. In a bulk download that is likely, not rare: the other writer waits on the inode lock and runs just before our `fstat`.
  So bulk segments are `O_TMPFILE` files that get a name when they are complete. Small fetches append to a named tail, where the window is one `pwrite`;
  the tail is hashed a minute later. Within that minute such a change can go unnoticed.

## A wrong first answer: deleted files

A mount that outlives the daemon reads its segments even after they are deleted. The first version kept the records of what mounts use inside
the cache directory, and refused commits over a missing segment. That was wrong in both directions: deleting one file blocked a healthy run,
and deleting the whole directory removed the record, so that damage followed by a clean-up went unreported.

The records now lie beside the directory and hold a file handle per segment. `open_by_handle_at` reaches a deleted inode for as long as a mount
has it open, and a modification time of 1 s shows that nobody wrote to it. No hashes are needed, which matters because the index is gone too.

## Durability

Nothing is synced for a mount. Whatever a power loss takes is younger than the kernel's writeback delay, and the mount pins that generation in
storage, so recovery fetches it again. That is why recovery takes the generation and digest from the mount's own record. Logs are synced only when
they are rewritten, in the background, because a rename without it could lose old records. A clean shutdown keeps the stamps valid for the same
boot only: the alternative, `syncfs`, would wait for every run's dirty data.

## O(difference)

Each workspace remembers one tree whose chunks are all present. Missing chunks are looked for only in the difference from it, which the
persistent tree gives in O(changes). While a cold download runs, other mounts wait for it before they compute anything, or 150 of them would each list 80,000 chunks.

`go test ./internal/executor/fetch -run - -bench OpenView`, 4 kB files, on a shared 32-core EPYC at a load average near 20:

| ms | 2,000 files | 80,000 files |
| --- | --- | --- |
| warm, 20 files behind, their chunks written | 1.1 | 2.0 |
| workspace not in memory, first version (two runs) | 8.5 | 198 and 284 |
| the same, with index and manifests loaded concurrently and pages applied as they are read | 7.3 | 137 |

The last row is the price of bounding memory. In the profile, about 40% was decoding the manifest and 30% looking up each chunk once. A format that is
mapped and not decoded would remove it, but the snapshot backends need the same tree in memory.

## Space

Whole workspaces are evicted, since a partial one still makes a cold mount. A mount first checks that evicting everything unused would be enough,
so one oversized workspace cannot empty the cache. Segments are rewritten when half dead, which costs at most one more write per fetched byte. The same
code salvages a damaged segment: after one flipped byte, one chunk is fetched.

With 300 workspaces of 1 MB and a limit of 30 MB, the largest size sampled under the benchmark's traffic was 29.3 MB
(`go test ./test/fanout -run SmallCache -v`). Manifests and logs grow without a reservation, inside a headroom of 1/32 of the limit; a manifest
larger than that can exceed the limit until the next reservation or background pass, within a second.

## Details

[The manual](../docs/cache.md) has the rules. These hold too:

- Until their eviction, the root and the 63 forks that were used last keep their newest cached generation; a mount of one of them that needs room frees those without mounts.
- Whole workspaces without mounts are evicted, least recently used first.
  Those unused for a minute are evicted in advance, to keep a sixteenth of the limit (at most 8 GiB) free.
- Segments that are at least half dead are rewritten in the background.
  Live chunks are those of the newest cached generation and of open mounts.
  A mount or rebase does that first if the workspace's segments exceed its content by a quarter and by a sixteenth of the limit, and then holds only the segments that it reads.
- Manifests of workspaces without mounts stay in memory up to about 256 MB, and up to 32 MB after 15 s without use.
  Reading one back from disk takes about 1 ms per 1,000 files. The overlay backend keeps a workspace's images for ten minutes, so that is all that its next mount pays.
- After a download of 32 MiB or more, an executor faults in up to 1 GiB of page cache (at most a sixteenth of the free memory) for the next one, and keeps it until two minutes pass without such a download.
  It takes no disk, and the kernel reclaims it without I/O.
  On a virtual machine that returns free memory to its host, this moves the host's page faults out of cold mounts.
- A segment is hashed again before its next use if its size, times or inode differ from the recorded ones, after a crash or a reboot, and a minute after the executor has appended to it (at most 16 MiB). inotify reports a write that such an append would hide from the next mount.
  If it is damaged, or another program has changed even its metadata, its intact chunks are copied to a new segment, and the rest is fetched.
- Without `--no-catch-up`, an executor follows up to 64 workspaces that it has mounted twice in 5 minutes, and fetches each commit of about 1,000 paths or 16 MiB of growth within 2 s.

## Memory

The targets are under 1 GB during a 3 GB mount and under 100 MB idle. `go test ./test/fanout -run - -bench Memory` gave a peak of 290 MB, and missed
the second: 222 MB after 20 s idle, with 680,000 entries in 301 workspaces. The overlay backend's cached layers keep the trees that the cache has unloaded.
With `prefetch` in place of the mounts, on 32 cores, it was 112 MB. A second collection, which frees pooled buffers, was added after these runs and not measured.
