# The cost of downloads that nobody waits for

Cold runs fetch 5.5 times what they read, and receiving from peers and serving them was 63% of the executors' profile ([where-the-time-goes.md](where-the-time-goes.md)).
The aim was half the executors' processor time for each cold light run, its background download included. **That was missed.** It fell by 43% where a peer is the source, and not at all where storage is.

Unless marked, figures are from a shared 32-core Xeon virtual machine with Linux 7.3 over loopback, with each executor bound to its own core. The workspace has 500 MB in 20,000 files, and 370 MB compressed.
Builds alternated, and every run is listed.

## The limit

| processor seconds of all executors for one cold light run | from storage | from a peer |
| --- | --- | --- |
| a program that only receives, verifies and writes 500 MB | 1.22, 1.37, 1.35 | |
| 6d97976 | 1.73, 2.12, 1.85 | 4.98, 4.58, 4.39 |
| before [uncompressed frames](#uncompressed-frames) | 1.63, 2.01, 2.13 | 5.59, 2.69, 4.16 |
| with only that change | 1.92, 2.09, 1.73 | 3.27, 2.82, 2.43 |
| with all changes | 2.10, 1.75, 1.93 | 3.53, 2.40, 2.59 |

A download from storage was within 1.5 times the limit already, its mount included. Decompression is 20% of its profile, receiving 18%, hashing 14% and writing 14%. So only fewer bytes can halve it.

| a trace of light runs, processor seconds for each cold one | before | after |
| --- | --- | --- |
| nine two-core executors on an idle EPYC machine with Linux 6.18, against 6d97976; a quarter of the bytes came from peers | 5.89, 2.94, 2.71 | 2.57, 2.44, 2.37 |
| twelve executors on separate machines, against cc0ea3f; one trial each, and not on the same machines | 5.15 | 5.21 |

On separate machines, compression fell from 18% of the profile to 5%. The network tunnel rose from 15% to 20%, and writing segments from 3% to 11%, nearly all of it the first touch of new pages.

## Uncompressed frames

A holder read, hashed, compressed and copied each frame. The receiver allocated each, and a new client with an empty buffer pool for each request.

| option | verdict |
| --- | --- |
| Background downloads from storage | It saves the executors 0.7 s more than the chosen option. But at the user's rate nine storage nodes would each send about 410 MB/s instead of 65, beside misses and Raft. With five nodes, 47% of storage's bytes crossed zones, and none of a peer's do. Not built. |
| Keep compressed frames | 60% more cache, and as many more new pages. Not built. |
| Never compress | A link of 200 Mbit/s would take 1.35 times as long, and three times with source code. |
| **Compress only on a slow connection, under a cap, or for a relay** | Chosen. The kernel's delivery rate for the connection decides for each frame. |

Relays still compress, because the rest of a chain forwards the result without reading or hashing. The threshold of 64 MiB/s is reasoned: it was not tuned on capped links.

The cost is bytes within a zone: 495 MB instead of 370 here. On separate machines, all fetched bytes rose from 49 to 58 GB with the reference profile, and from 21 to 32 GB with the agent profile.

## Idle cores

Background work paused only for the executor's own misses. A run that read cached content shared its core with it evenly.

A low thread priority is unsafe in Go, because a descheduled thread holds up the garbage collector. So `cpuload` reads `/proc/stat` for the executor's cores every 100 ms while background work is pending.
If they are saturated, and other processes have a third of that, the executor keeps to a sixteenth of them. A fixed rate would not do: a busy machine of 32 cores would download as slowly as one core.

| mount and full read of 1 GB on one core, beside a background download | before | with only this change and the page reserve's |
| --- | --- | --- |
| cached, s | 1.85, 2.19, 2.22 | 1.44, 1.90, 1.83 |
| the executor's processor time meanwhile | 0.97, 1.20, 1.20 | 0.33, 0.59, 0.51 |
| cold, s | 7.75, 7.22, 7.90 | 7.05, 8.11, 7.95 |

A cold read gains nothing, since its misses paused the download before. The cost: on two cores that others kept saturated, the 500 MB took 24 s instead of about 2, and a mount is incomplete for that long.

## The page reserve

Each download of 32 MiB emptied the [page reserve](cold-mount.md#the-page-reserve) by twice its size, and the refill began a second after its end, also during a full read. That was 9% of the profile on separate machines.
Now only bytes that a run waits for take from it, as they arrive, and the refill waits for idle cores. It lasts ten minutes instead of two, since each start fills it anew. Its share fell to 4%. Its gain was not timed alone.

## Scans of one part

A scan made the whole download urgent. An agent's ripgrep reads the tracked tenth of a workspace, so the ignored dependencies downloaded at full rate beside it.
Here the tree is Go's source, 157 MB, beside 760 MB that ripgrep skips, and the executor has two cores.

| a scan makes urgent | ripgrep, s | MB fetched meanwhile | full read with 8 threads, s | `tar`, s |
| --- | --- | --- | --- | --- |
| everything | 0.53 to 0.70 | 128 to 168 | 1.05 to 1.52 | 0.94 to 1.28 |
| a radius that grows with the batches that had a miss | 0.42 to 0.62 | 43 to 75 | 1.24 to 1.59 | 1.08 to 1.33 |
| the large directories that it entered, and everything from a third | 0.42 to 0.49 | 38 to 58 | 1.18 to 1.26 | 1.06 to 1.53 |
| **the same from a quarter** | not timed | | not timed | 1.09 to 1.32 |

The radius failed because a reader that is slower than the download has few misses, so it stalled at the end of each window.
With 2 ms round trips, a third made full reads 10% slower (1.50 and 1.50 s against 1.38 and 1.34), and a quarter did not (1.37 and 1.35 s).

## Sources in the same cache

A download searched the four most recent workspaces of its namespace, and one under 2 MiB searched none. The most recent are often unrelated, or still empty.
It now probes up to 256 loaded workspaces for 64 of its chunks, and takes those that cover most. Workspaces that are not loaded fill the remaining positions by recency, as before.

In the test, a workspace whose content two older ones hold fetches one file instead of 21. The trial that fetched 5.85 times its distinct bytes could not be repeated, because its driver was not kept.
Related workspaces that start at the same moment still download their common content once each.

## Tried without a gain

**Ending the download at the unmount.** The commit "Try ending a background download with its mount" has it. Four one-core executors played 30 s of the reference profile, on six workspaces of 250 MB with runs of 1 s.

| seeds 22, 23 and 24 | **it continues** | it ends |
| --- | --- | --- |
| slowest run, s | 2.31, 0.91, 0.99 | 2.87, 1.19, 1.07 |
| cold runs, of 76, 66 and 85 | 29, 20, 25 | 34, 22, 28 |
| the executors' processor time, s | 29.6, 17.4, 29.4 | 27.4, 18.6, 20.1 |

It saves 13% of the processor time, and makes the slowest run slower. The user's runs last 140 s, so there it would change almost nothing.

**`RWF_DONTCACHE` for background writes**, so that their pages are reused. From storage a run took 1.63 and 1.65 s against 1.68 and 1.58. From a peer, which then read its disk, it took 4.04 and 4.12 s against 3.12 and 2.12,
and the next full read 1.99 and 1.71 s against 1.50 and 1.45. But new pages were cheap on that machine. Where the host takes free pages back, writing segments is up to 23% of the profile, and this was not tried there.

**Fewer system calls for TLS records.** With `TCP_CORK`, or with a buffer for each frame, the sender's time in `write` was 154 and 145 ms against 122.

## What stands in the way

- The bytes themselves. A light run reads about 2 MB and downloads 500, for later runs and for independence of the network.
- New pages for the segments, as above.
- Requests that a run on a peer waits for never yield. In a burst of 48 one-core executors on one 2 GB workspace, the four full reads took 19 to 26 s for each GB, against 5 to 8 otherwise. Serving peers is the suspected cause.
