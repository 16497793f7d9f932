# Ending a mount without losing a write or waiting for the disk

`umount` succeeds while a sandbox's namespace still writes to the mount, and destroying an overlay syncs the whole upper file system: 640 ms with 1 GB dirty.

## Shutting writers out

| option | verdict |
| --- | --- |
| `umount`, then check | Sees only this namespace, and cannot be undone if changes turn up. |
| make the mount read-only | No sync, but bind mounts and other namespaces stay writable. |
| **make the superblock read-only** | Covers every namespace, fails with `EBUSY` while a file is open for writing, and can be undone. It also syncs. Chosen. |

The kernel refuses new writers before it starts that sync. So the remount runs in the background, and the request continues as soon as a probe write gets `EROFS`: a median of 0.5 to 0.7 ms.
A read-only superblock is not synced again when it is destroyed. `MNT_EXPIRE` runs `umount`'s test for users without unmounting.

The copy backend renames the directory out of reach, checks again, and renames it back on failure. `RENAME_EXCHANGE` would make its rebase look atomic, but a write by path could then land in a copy that is about to be swapped back.

## What counts as a sandbox

Counting every copy of the mount would be literal, but each new namespace inherits all mounts, so overlapping sandboxes would keep each other busy forever. A bind mount counts, and so does a process inside
an inherited copy. An unused copy is no different from an absolute path that any process could still open; after the remount it cannot be written.

The first version read `/proc/PID/mountinfo` for each unmount. With 1,500 runs ending together, 617 threads were blocked in that read, the load average reached 390, and unmounts took up to 14 s.
So `listmount` looks for a second mount of the same device, and `/proc` is read only when one exists or the kernel is older than 6.12, once for all waiting callers.

## Many executors on one kernel

`listmount` gives only IDs, `statmount` gives one mount's device, and each call takes the lock that every mount operation of the machine needs. We tried three designs with `test/soak`:
111 runs a second, a file system per executor, and a 32-core VM on which other jobs used about five cores. One run each.

| design | executors | result |
| --- | --- | --- |
| each unmount lists the mounts that are newer than its own; each executor caches their devices | 300 | Steady up to 6,600 mounts, then collapse with a third of the processors idle. Of 20,814 threads, 16,039 waited in `statmount`: once writers queue for the lock, each of an unmount's hundreds of calls waits for the whole queue. |
| the same, with the devices in shared memory, so that one `statmount` serves all executors | 1,000 | Steady up to 13,400 mounts. At 15,400 the median mount took 0.2 to 0.7 s, and then 1.9 s. A listing costs about 0.3 µs a mount, and the listings held the lock for about 45% of the time. |
| **all unmounts of the machine share each scan, and a pause follows it** | 1,000 | Steady at 15,500 mounts, with a median mount of 12 to 17 ms. Chosen. |

The third run also had batched closes of detached mounts and more CPU weight against the other jobs, so its gain was not measured alone.

A scan is still linear in the machine's mounts, because the kernel cannot list the mounts of one superblock. But it no longer belongs to an unmount: the pause is 8 times the scan's duration, up to 50 ms,
so the machine pays a bounded share of the lock at any rate of unmounts. The price is that an unmount waits for the next scan: its median is 80 ms with 15,500 mounts. That is outside a run's overhead.
A result counts only if its scan began after the unmount asked, so it is as current as a scan of its own.

Rejected on paper:

- Resuming at the last ID seen. `open_tree` assigns the ID and `move_mount` attaches later, so a sandbox's bind mount can appear behind the cursor. `TestCopyThatIsAttachedLateIsBusy` keeps that case.
- Mount events from fanotify are exact, but need Linux 6.15, and a user may have only 128 groups by default.
- Asking whether the mount has propagation peers takes constant time, and misses every private copy.
- Dropping all references and watching whether the superblock ends cannot be undone.

## The sync itself

It cannot be avoided without `volatile`, which ignores the run's `fsync`. Four schedules were tried on a private ext4 without a journal: 200 runs back to back, three rounds, load about 140 on 32 cores.
The three alternatives were throwaway edits of a few lines that skipped the remount.

| | KB written per run | median mount, ms | median edit of seven files, ms |
| --- | --- | --- | --- |
| **at once** | 336, 353, 358 | 3.5, 4.5, 4.7 | 4.0, 6.1, 6.2 |
| 100 ms later, after deleting the upper directory | 424, 433, 403 | 3.6, 4.6, 5.2 | 4.4, 8.6, 9.0 |
| in batches, every 2 s | 117, 115, 133 | 6.8, 19.4, 7.9 | 9.4, 27.5, 7.9 |
| never (`volatile`) | 0 | 14.8, 23.3, 12.5 | 16.2, 26.5, 14.4 |

The guess was that fewer syncs would make mounts faster. They made them slower. The likely cause is that ext4 without a journal skips recently freed inodes one by one when it allocates, and for longer while their
block is dirty; `recently_deleted` is in the profile. Spreading the private directories over block groups with the top-directory flag gave no gain beyond the noise in eight alternating pairs.
So the simplest schedule stays, and there is no `volatile` switch. A journaled file system may rank them differently; that was not measured.

The price shows when many executors share one file system: in a test with 1,000 of them, about 6,000 threads waited in these syncs. An executor's unmounts now wait once 64 of its syncs are pending, instead of 128.
Mounts at first shared that limit through their own background work, and now have a separate one.

## Crashes

A rebase has one commit point: an extended attribute of the new overlay that names the old one, or the rename of the new copy. At startup the loser is removed.
`TestKillDuringReplacement` kills a process that rebases in a loop, and expects exactly one mount, with all changes; it passed 60 seeds on each variant.

A thread that waits for a reply from its own process's FUSE server cannot be killed, and keeps `/dev/fuse` open through the shared descriptor table, so the process would never exit.
That follows from the kernel's code and was not provoked. Creating a lazy overlay therefore runs on a thread without those descriptors, and a lazy rebase writes its changes over a metadata-only image.

## Details

[The manual](../docs/backends.md) has the rules. These hold too:

- A namespace that only inherited the mount, with no process inside, does not count; its copy becomes read-only or disappears.
  A bind mount that was detached, as by `umount -l`, counts while a process is inside, unless it is of a copy's subdirectory.
- Executors share those scans through System V shared memory (keys `0x73776d02` and `0x74......`, at most 18 MB), which stays until a reboot.
- During a rebase an overlay is briefly read-only, and a copy's path is briefly a dangling symbolic link, through which every access fails.
