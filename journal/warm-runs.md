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
  A copy that survives is frozen as before, and a write that came through a copy attaches the mount again. A kernel without the counts still freezes. [A rebase](bugs/plain-rebase-is-slower.md) takes the same path as an unmount.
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

## `snapws run`

It had gained nothing over the release, and was reported to take 40 ms more than the Go client. On a quiet machine the difference was 28 ms.
I expected RCU waits in the mount namespace or the cgroup. There were none to speak of: `--no-isolation` saves 4 ms. These are medians of 60 runs with `--json`, beside `snapws version`:

| ms | Go client | `snapws run` | with `--owner` |
| --- | --- | --- | --- |
| starting and ending the executable | | 14.4 | 13.5 |
| the cgroup, the scratch directory and the client | | 3.4 | 4.9 |
| mount | 7.7 | 7.7 | 8.2 |
| the command, a shell that writes one file | 0.4 | 8.4 | 24.4 |
| commit | 8.5 | 8.8 | 8.1 |
| unmount | 3.9 | 4.0 | 3.7 |

`perf` found a fifth of the process's time in the check for a pending signal, which follows the command. `filepath.Glob("/proc/self/task/*/status")` lists every thread's directory, for which the kernel creates 47 inodes,
and the check makes two passes. It now opens each `status` by name, and uses no regular expression. **Alone that took the p50 from 48.5, 47.5 and 47.8 ms to 41.2, 42.8 and 37.6.**

`strace -f` misled: it stretched that scan to 25 ms, and showed 8 ms between `clone3` and `execve` that `run` does not have.

What is left is [the start of the executable](command-startup.md), whose initializers are flat, and for another user its second start as the namespace's helper.
The release's command line was as fast as its Go client, although it paid the same start. Its unmount took 40 ms of the Go client's 58, and the two were not traced further.

## Figures

[performance.md](../docs/performance.md) has the figures. `warmload` ran with 5 storage nodes, one executor and the load on 8 cores of a quiet 32-core AMD EPYC virtual machine, with Linux 6.18 and ext4 without a journal.
887e5cc alternated with 53cc2b5, three times. The changes before the one above were never timed by themselves.

| target | Go client | Python client | `snapws run` |
| --- | --- | --- | --- |
| a sequential run, 5 times faster | **missed:** 3.5 | **missed:** 2.4 | **missed:** 1.3, and its p99 is worse |
| the executor's processor time, 5 times lower | **missed:** 4.0 | **missed:** 3.0 | **missed:** 3.0 |
| 3 times the runs a second, with a p99 under 100 ms | between 2.7 and 5.7 | between 2.0 and 3.9 | met |
| beside 3,000 mounts, within 1.5 times | met: 1.0 to 1.3 | met: 1.0 to 1.1 | **missed:** 1.4 to 1.6 |
| 3,000 mounts at once in 1.5 s; under 200 kB each | **missed:** 1.8 to 3.5 s; met: 40 to 62 kB | not run | not run |
| p99 beside a commit of 1 GB, within 3 times | **missed:** 4.7 to 9.6 | **missed:** 2.8 to 4.2 | met: 2.3 to 2.8, of a high idle p99 |
| at twice the capacity, within 20% of it | met twice, and 21% below once | not run | **missed:** 25 to 38% below |
| the same with the time of 4 of the 8 cores | met | not run | not run |
| p99 of light warm runs at real size, 4 times lower | not compared: the release was not run at that size | | |

The release's p99 passes 100 ms between 4 and 8 workers, so its throughput is known only as a range. Each backlog cleared.
The overloads ran at 537b0b3, beside other measurements on other cores and the same disk. There the release was in a small PID namespace, which makes its scan cheap, and its throughput under overload was no lower than this build's.

### Unusual inputs

`Shapes` ran with new sizes and seeds in the same way: 20 files, 6,000 files 300 levels deep, 30,000 in one directory, and a file of 700 MB. My timeout ended it during the last, so new files and generations were not compared.

- **A plain rebase took 180 to 350 ms on every shape, against 23 to 93 ms in the release.** [It has since been fixed](bugs/plain-rebase-is-slower.md). On Linux 7.3, on a loaded machine, it mostly took 47 to 84 ms, and the one slow rebase that was traced there waited for syncs.
- Through the command line, the warm mount of the 30,000 files took 104, 304 and 370 ms against 20 to 24. The Go client's took 6 to 12, and this was not traced either.
- The rename of the deep tree fell from 2.7 to 3.3 s to 0.8 to 1.0 s, with one run of 2.0.
- **The rename of many files is hardly faster.** 80,000 took 4.2, 3.9 and 3.8 s against 8.8, 4.1 and 4.3, and 800,000 took 43 s in one run of each. The host withheld processor time in the first pair, which has those two runs.
  Of 3.8 s, apply has 1.45, and the scan, the staging and the mount store 0.7 to 0.8 each. The executor's profile is flat but for Pebble's compactions, at a sixth.
  [Only a row for a moved directory](commit-phases.md#what-is-left) would change that, and it needs a new format, so nothing was tried.

## Where the time goes

The kernel's floor for a mount, five synced files and an unmount is 4.6 ms and 3,150 runs a second in an XFS pool. In a Btrfs pool with quotas, which the size limit needs, it is 6.7 ms and 1,260 runs a second. It has no commit.
An execution trace of the executor divides a sequential run of 19 ms:

| ms | what | what stands in the way |
| --- | --- | --- |
| 4.8 | three calls to storage | The pin and the commit are log entries. The unmount's call is a read, which checks that history was not lost. Each precedes a reply that relies on it. |
| 3.0 | the mount store's four writes with their syncs | The acknowledgement and the deletion could share one, if `run` sent them in one call. That changes the protocol of all three clients, for 1 ms. |
| 2.6 | the pool's `fsync` of the written file | The floor has it too. |
| 1.7 | an EROFS image and superblock for the new generation | 1.25 ms of it create an unnamed file on this ext4. |
| 1.6 | the overlay: its superblock, the synced record, the reference counts and the mount point | The floor has all but the record and the counts. |
| about 5 | four calls of the client, resolving paths as the caller, the capture, and the run's own work | Flat: about 500 system calls, and a wake-up of an idle virtual processor at each hand-over. |

So a run is 2.5 times the floor of its pool, and the waits for storage and the mount store are most of the difference.

- **Throughput is bound by processor time:** 8 to 11 ms a run in the executor and 6 in the five storage nodes, which share its cores here. In the trace of 32 parallel runs, each also spent 22 ms in `mkdir`, `rename` and `lstat` in the one directory of mounts.
  Without a journal, ext4 skips recently deleted inodes one by one while it holds that directory's lock, which was about two thirds of `mkdir` in a profile. With a journal it does not, and that was not measured.
- **3,000 mounts at once** take 4 to 8 times the Btrfs floor's 0.42 s. Each also has a log entry, a synced record and a synced directory, and their trace shows no dominant wait but the queue itself.
  The first burst on a new machine took 1.8 s, and bursts after many deletions up to 5.2 s, which fits the same search of ext4.
- **Beside 3,000 mounts** only `snapws run` is slower, by 20 to 30 ms. Its new mount namespace copies every mount, and `run` waits for the copy's end, because that keeps its mount busy.
  A sandbox that brings its own namespace and calls a client does not pay that.
- **Beside a commit of 1 GB** the median hardly moves, and the p99 is 120 to 220 ms. Hashing and three replicas take the same 8 cores and the same disk, so this layout cannot show the pool's own share.
