# Warm runs

A sequential warm run through the Go client took 63 ms in release 53cc2b5. `test/warmload` measures it, and `test/warmrun` bounds its work.
The largest part was [the search for an overlay's users](warm-unmount.md).

## The tail's hash

An append sets the segment's stamp, which hides a write by another program at that moment. So each mount after an append hashed the whole tail, up to 16 MiB.
Hashing only the appended bytes would not do: the hidden write can be anywhere.

| option | verdict |
| --- | --- |
| A smaller tail | A workspace that grows by small commits would get thousands of segments, or merges that drop its layers. |
| A lease during the append | The kernel refuses it, because each image holds the file open. |
| fanotify, which names the writer | A user has only 128 groups. |
| **inotify with `IN_EXCL_UNLINK`** | Chosen. The cache writes through the descriptor of an `O_TMPFILE`, whose entry stays unlinked, so every event is another program's. |

A tail below 128 KiB, or one for which no watch is left, is hashed as before.

## Syncs of the pool

Making an overlay's superblock read-only syncs the pool, and so does destroying a writable one. That was one Btrfs transaction for each run, for which the next run's `fsync` waited.

- **The unmount makes only its own mount read-only,** which syncs nothing. If the reference counts show an inherited copy, it detaches, which ends most copies, and then checks the content once more.
  A copy that survives is frozen as before, and a write that came through a copy attaches the mount again. A rebase, and a kernel without the counts, still freeze.
- **Ended overlays are destroyed together, once a second.** Closed one by one, each would find a new transaction to commit.
- **Ended layers are deleted in batches,** behind one sync of the directory of mounts.
- **The pool is mounted with `ssd`.** Without it, concurrent calls of `fsync` in one subvolume sleep for a timer tick, and a loop device over a virtual disk counts as rotational.
- **A commit of a mount that was older than 10 s called `syncfs`,** which is nearly every real run, and none of the benchmark's. One call that succeeds now serves all mounts of the pool that it covers.

The mount store still syncs four times a run: the record, the pending commit, the acknowledgement and the deletion. Each precedes a reply that relies on it, and concurrent runs share them.

## Forks

An execution trace of 32 parallel runs showed 15 of 64 s spent waiting for one mutex. The runs were on forks of one template, which shared a stack of layers, so each mount replaced another fork's delta.
A fork now takes its first stack from its root and extends a copy.

## Overload

Waiting mounts could fill the executor's 4,096 calls, and the commits of finished runs would then be refused (from reading the code). New mounts now leave 1,024 calls, and a reserve of descriptors, to the others.

## Catching up

A long poll for each recent workspace would cost storage a call for each commit and executor. One poll of the totals every 2 s finds the large commits, and small ones still come with the next pin.
The fetch needs a pin, because a purge relies on pins. A pin makes `delete` wait, so it lasts only until the manifest is cached, and a workspace that was mounted once is not followed.

## Figures

`taskset -c 0-7 warmload -duration 2s -mounts 3000 SCENARIO...`, with 5 storage nodes and one executor on those 8 cores of an AMD EPYC, Linux 6.18, ext4. The builds alternated.
**The host withheld about half of the processor time** in every run but this build's third. On a quiet host the release took 58 ms for a sequential run, and made 245 a second. No lever was timed by itself.

| | 53cc2b5 | this build |
| --- | --- | --- |
| sequential run, Go client: p50, ms | 76, 96, 74 | 35, 44, 37 |
| its executor's processor time, ms | 71, 70, 74 | 20, 24, 20 |
| 20,000 files: p50; p99 | 69, 72, 71; 99, 190, 136 | 34, 47, 31; 59, 131, 49 |
| command line: p50 | 143, 145, 193 | 84, 73, 97 |
| 32 in parallel: runs a second | 76, 70, 84 | 137, 111, 252 |
| their p99, ms | 945, 823, 711 | 569, 546, 360 |
| 3,000 mounts at once, s | | 3.6, 4.1, 1.9 |
| beside them: p50 of the Go client; of the command line | | 63, 54, 27; 221, 218, 101 |
| beside a run that writes and commits 1 GB: p99, against that of the sequential run | | 355 / 76, 360 / 116, 195 / 130 |
| twice the capacity for 10 s: runs a second, against the capacity | | 138 / 133, 148 / 138, 350 / 321 |

The third overload refused 620 of 6,419 runs as retryable, and the others none. 3,000 mounts added 61 kB each to a new executor's resident memory (one run).

On Linux 7.3 at a load of 230 to 290, in a PID namespace of a dozen processes, which makes the release's scan cheap, only processor time was steady. The executor took 20, 23 and 20 ms
for a run of the Go client in the release, and 9.5, 8.3 and 9.6 ms in this build. Through the Python client it took 24, 25 and 23 ms, and 11 ms three times.
There a commit was slower than in the release in two of three pairs: the pool's `fsync` waits for a disk that others saturate.

What remains, by a trace of a sequential run: the pool's `fsync` (1.8 ms), the mount store's four syncs (1.3 ms), three calls to storage, and an EROFS superblock for each new generation.
