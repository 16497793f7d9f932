# On demand by default

## The problem

Most of the slowest runs read a few files, and waited for a whole workspace. `--lazy` does not wait, and was [withdrawn as the default](bugs/mounts-were-on-demand-by-default.md) because it promised less:

1. It needed the device server until its unmount, hours after its download.
2. The death of that one process failed its reads and its commit.
3. It returned when one chunk had arrived, although others might have no source, and its reads failed after an hour although its lease lasts a day.

## A standby

| option | verdict |
| --- | --- |
| A supervisor that holds `/dev/fuse` and restarts the server | Not built. It would need the segments' descriptors too, and nothing would replace the supervisor. |
| The executor holds them | Not built. The two may be down together, and an executor must be able to exit. |
| A standby that has no executor connection | Not built. A fill that the server had read and not passed on would be lost, after the executor had released the segment. |
| **A standby with every descriptor and a copy of the state** | Chosen. The server peeks at a request, passes its effect on, and only then removes it from the socket. |

`FUSE_NOTIFY_RESEND` repeats requests that the dead server may have handled. An open count would then be wrong, so a file has a set of handles, each named by the ID of its `OPEN` request.

A thread that closes a mount last waits for its readahead, and keeps its process's descriptors open even after `SIGKILL`. The standby would then never see the end of its socket. So both processes [leave those closes to the exit of a thread](bugs/killed-executor-waits-for-its-readahead.md).

Two gaps remain: a second death before the new standby has the state, which takes one `fork` and `exec`, and a reader that is killed between a resend and the repeat of its `OPEN`, which leaks a handle. The standby's cost was not measured alone.

## Leaving the server after the download

EROFS opens its devices once, and FUSE passthrough is chosen at that opening. Only a loop device can change its file. An image's devices are all files or all block devices, so the whole layer goes through loop devices.

40,000 files and 1 GB, with the links of [the cold runs](earlier-figures.md#cold-runs), which need 1.71 s. Each row is the worse of two iterations, on one machine, in sequence and not alternating.

| seconds | 100 files | every file | its processor time |
| --- | --- | --- | --- |
| complete | 1.95 | 2.85 | 6.6 |
| virtual files (`--lazy`) | 0.67 | 2.41 | 7.5 |
| the same without dropping served pages | 0.65 | 2.60 | 7.8 |
| **loop devices (the default)**; again under `perf` | 0.72; 0.70 | 4.00; 3.26 | 9.5; 9.3 |
| the same without dropping served pages | 0.71 | 3.48 | 8.9 |
| the same with `BLKRASET` of 2 MiB | 0.74 | 3.14 | 8.7 |

The last two are within the noise, and were not kept. The profile is flat. The likely cost is a worker's wake-up and a soft interrupt for each file.
The guess was that the link would hide it. It does not: in alternating runs a cold full read takes 2.95 s against the release's 2.51, while 100 files take 0.69 against 2.02.
[Wrapper files](wrapper-files.md) removed that cost. The switch also makes the server read the dropped pages back while the image still has them, so a full read ends with two pages for each byte. That was reasoned, and not counted.

A Git index is a generated file, and is filled at the detachment if no run has read it. Its ID starts like that of its segment, so one listing of `/sys/block` tells which mounts still have a virtual file, also after a restart.

## A switch and a stopped server

`LOOP_CHANGE_FD` holds the device's lock while it syncs the new file and waits for the device's requests. The server was stopped for 5 to 7 s with a read in flight, and other processes were timed:

| in another process | a read waits | a switch waits too |
| --- | --- | --- |
| `sync`, `losetup --list`, `mount -o loop`, opening the device | unaffected | **blocked until the server continues** |
| attaching a new loop device, `fsync`, `mkfs.btrfs`, reading `/sys/block`, `unshare -m` | unaffected | unaffected |

So the executor syncs the file first, switches only right after a response of the server, and sends `SIGCONT` to the server every 200 ms while the switch waits.
Killing the server would cover a debugger too, but not a standby that was stopped with it. A cgroup that is frozen between the response and the end of the switch, about a millisecond, still holds the lock until its thaw.

The kernel's sync also consumed the writeback error of the open file description, which was the cache's own. The switch now opens the file again.

## A source for every chunk

Locating each chunk would put a lookup of the whole workspace before the mount's return. By I1, all members but `f` can rebuild any pack, so the mount asks every member once, beside the building of its image.
If too few answer, it waits for the download, which peers may serve, and fails as a complete mount does. This does not notice a pack that is lost for good, or a member that answers with an empty disk while `f` others are unreachable.

## The wire

The request says `prefers_on_demand`, not `complete`. An earlier client sends nothing for its `--complete`, and so keeps its promise.
