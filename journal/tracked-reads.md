# Tracked reads

## Problem

A supervisor cannot name what an agent will read, so `--require-unchanged` misses it, and `--require-head` refuses nearly every concurrent run.

## Recording

| option | verdict |
| --- | --- |
| Access times | Not built. The lower layer is read-only and has none. |
| fanotify with file handles, as the rename record uses | Not built. A mark on a file system needs handles that it can decode, and an overlay has those only with `nfs_export`, which excludes `metacopy`. |
| fanotify with descriptors, one mark on each overlay, one group for all | Chosen. It sees every mount namespace. |

The first version named a read by the path of the event's descriptor, and told readers from writers by `FAN_ACCESS` and `FAN_CLOSE_NOWRITE`. It missed reads in four ways.

| missed | now |
| --- | --- |
| The path is that of the moment at which the listener reads the event. `mv queue/job mine; cat mine` counted for `mine`, so two workers could both claim one job. | An event gives an inode number. A lower layer's image knows the path of each of its numbers, which a copy-up keeps. The executor notes the inodes that a rebase brings before the run can move them. The run's own inodes are found in the upper directory. |
| `open(O_RDWR)`, `mmap`, `close` has the events of a writer. | Every open counts. |
| A symbolic link that another commit retargets, or a tracked link to an untracked file. | Links are resolved in the saved tree. |
| A read between the swap of a rebase and the new mark. | The overlay is marked before it is published. |

Counting every open means that a blind append to a tracked file no longer merges. These would keep it, and were not built:

| option | verdict |
| --- | --- |
| Exempt a file that has only grown. | A program can map a ledger, and then append its decision. |
| Access times in the upper layer, which a mapping sets. | `O_NOATIME` and `utimes` hide them, and the executor's own reads set them. |
| A permission event, and the flags from `/proc/PID/syscall`. | Each open waits for the executor, also while that is paused. |
| A BPF program on `security_file_open`. | It has the mode, but runs for every open on the machine, and needs more privilege and BTF. |

Only a certain read clears a stale one, so the events of reads are turned on by the first rebase.
Storage refuses to open a mount of a workspace with the rule for an executor that does not say that it knows it.

The kernel drops an event whose file it cannot open, and reports that only for the first of a read. The listener asks for no more events than are queued, so a short read reveals a loss.

**The target of 10% for ripgrep is missed.** `BenchmarkTrackedSearch` searches 80,000 files. These are medians and ranges of three alternating runs on an idle 32-core VM, in ms:

| threads | untracked | three events a file, by path | one event a file, by inode | `check` afterwards, by path; by inode |
| --- | --- | --- | --- | --- |
| 1 | 1,409 (1,376 to 1,413) | 2,315 (2,292 to 2,636) | 2,019 (1,947 to 2,072) | 103; 121 |
| 4 | 462 (417 to 465) | 846 (731 to 952) | 678 (632 to 729) | 542; 222 |
| 12 | 242 (225 to 256) | 1,001 (921 to 1,441) | 516 (371 to 529) | 865; 540 |

Even one thread paid 7.6 µs a file, far more than queueing costs. The group was in the Go runtime's poller, so each event could wake a thread. The listener now sleeps between batches with no waiter on the group.
Over LARGE on an idle machine, that left 18% with one thread, 26% with 4 and 81% with 12, and `check` then waited for up to 640 ms.

The listener needs about 8 µs to open, examine and close each event's file, so it fell behind a parallel search. The kernel compares each new event with a part of the queue under the group's lock, so a long queue probably slows the search too.
A batch is now divided among up to 8 readers, and the listener does not sleep after one of 256 events. Each reader asks only for its share of the queued events, so a short read still reveals a loss.
These variants alternated three times, on 80,000 files of 200 MB. The table has medians and ranges, in ms:

| readers | search, 1 thread | 4 threads | 12 threads | `check` after 12 threads |
| --- | --- | --- | --- | --- |
| untracked | 1,349 (1,314 to 1,420) | 492 (433 to 544) | 236 (235 to 246) | 2 |
| 1 | 1,440 (1,406 to 1,612) | 609 (582 to 634) | 392 (354 to 427) | 571 (496 to 586) |
| 4 | 1,702 (1,559 to 1,818) | 543 (484 to 595) | 353 (343 to 421) | 209 (177 to 279) |
| 8 | 1,446 (1,412 to 1,508) | 561 (536 to 602) | 495 (461 to 498) | 217 (208 to 234) |
| 4, without the sleep | 1,548 (1,486 to 1,678) | 529 (527 to 543) | 357 (331 to 369) | 206 (196 to 253) |
| **8, without the sleep** | 1,534 (1,493 to 1,553) | 531 (479 to 533) | 290 (289 to 303) | 182 (160 to 187) |

So the overhead is 14%, 8% and 23%, and one thread gains nothing. Eight readers that sleep are worse than one: their bursts contend with the search.
The variants read 64 events at a time. The product reads 32, to keep its bound of 256 descriptors, and was not timed again, nor over LARGE.

What remains is the kernel's allocation and queueing of an event for each open, and a second open of each file in the listener. File handles would avoid the latter, but need a mark on each directory.
`check` also takes about 2 µs a read to turn inodes into paths and match the globs. [performance.md](../docs/performance.md) has the times of `check`, proposals, merges and the profile through each client.

While CI ran on the same machine, one `check` in about 900 refused a run for a file that it had not opened. Its log was lost, and it did not recur.
A failed `fanotify_init` has that effect, because every match then counts as read. A user has 128 groups, and root was seen with up to 65 there, but that is a guess.

The record is in memory. Storing each read would cost a write on the read path, and a restart has a gap anyway, because the group ends with the process.

## Judging

| option | verdict |
| --- | --- |
| One precondition for each read | Not built. A commit has at most 8,192, and storage cannot compare only the names of a directory. |
| A read set in the commit | Not built. Apply would do unbounded work, and it needs a new format. |
| The executor compares the reads with a head, and the commit requires that what covers them is unchanged since that head | Chosen. |

Comparing content, and not generations, needs no record of the mount's own commits, and is as serializable: the commit has read exactly what its predecessor has.

At first a listing was covered by its whole directory, and so was everything if there were over 4,096 reads or the record had a gap. A commit that had run `ls` then starved beside a stream of unrelated ones.

| option | verdict |
| --- | --- |
| Reserve the root after a lost attempt. | Not built. It would wait for every rerun in the workspace, which can take minutes, and stop all other writers. |
| A precondition on the names of a directory, which compares each changed child with its version in the base. | Chosen. It needs no new state, and shares the bound of the globs. |

The cover starts as the root, and is divided first where other commits are known to write. After a gap the globs themselves are the preconditions.

A rebase changes what the mount last saved, so the reads that it makes stale are stored. The record says "unknown" from before the rebase until they are, so a crash cannot lose one.

## Serializability

The fault suite plays transactions on six files and a directory, and Porcupine looks for a serial order that agrees with real time. It uses no reported generation: a file for each transaction says whether one with an unknown outcome was applied.
Without tracking, the same workload fails the checker. Nine runs with different seeds had 84 to 162 accepted and 25 to 62 refused transactions each in the eight that reached this check, and no anomaly.

A fork keeps no record of its runs' reads, so its merge counts every match of the rule.

## Details

[The manual](../docs/tracked-reads.md) has the rules. These hold too:

- An executor of an earlier release cannot mount a workspace that has the rule, and the clients refuse the flag there.
- A read is recorded by inode, so it counts for the file's path in the workspace under any later name, link or bind mount.
- A commit validates its reads against the head, and is sent again if a commit in between has changed a directory in which it has read.
  Storage compares only the names of a listed directory, so that ends after a few attempts.
  With over 4,096 reads in directories that others keep changing, it can be `busy` after 256.
