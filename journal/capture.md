# Capturing a directory at one instant

A commit must save a state that the mount really had (I6), while the run may still be writing, and must cost what the run touched.

## Atomicity

| option | verdict |
| --- | --- |
| one pass, with a `stat` before and after each file | Misses a file that moves from an unvisited directory to a visited one, and commits that as a deletion. Kept only for `status`. |
| remount read-only during the capture | Exact, but the run's writes fail meanwhile, the kernel syncs the whole upper file system, and the copy backend cannot. Used only for the last capture of an unmount. |
| **scan until two passes agree** | Every path kept one version from its first visit to its second, so all had them between the passes. Chosen. |

The second pass hashes nothing, and does not list a directory whose ctime is unchanged. `TestCaptureIsAtomic` moves a file at the worst moments from inside a pass.

One scanner serves both backends and imports. It applies overlayfs's lookup rules (whiteouts, opaque directories, redirects, metacopy) to the
manifest; a plain directory is an upper directory in which nothing has an origin. A renamed base directory therefore reads no file data.

## When timestamps lie

- **Same tick.** A change in the clock tick of the previous one keeps the ctime. Git marks such entries as racy and hashes them again. Waiting is simpler:
  after `stat`, wait until the coarse clock has passed the ctime, and only then read. Every cached version is then trustworthy, and directories are covered
  by the same rule. Since Linux 6.13, ext4, XFS, Btrfs and tmpfs give a new ctime to the first change after a `stat`, so there the wait is skipped.
  The tests edit a file 100 times with its size and mtime restored, on ext4 and on ramfs, which has coarse timestamps.
- **Open writers.** A store to a mapped page that is already dirty changes no timestamp, and `write` sets the time before it copies. Taking a read lease fails
  exactly while somebody has the file open or mapped for writing. Such a file is hashed but never cached, and makes the commit `busy` only if it differs from what is saved.
- **After the capture.** Chunks are read again for the upload and checked against their hashes, so a later change gives `busy`, never other bytes.

## Threads

The first version started workers at once. For a typical save, about 30 directories, waking them cost more than they did. A traversal now stays on one thread for its
first millisecond. That and the cheaper second pass were measured only together: five changed files, one added and one deleted; medians of 200 captures, three alternating runs,
on a machine with a load of about 150 on 32 cores.

| | 2,000 files | 80,000 files |
| --- | --- | --- |
| before | 2.6, 2.6, 2.5 ms | 3.2, 3.5, 3.3 ms |
| after | 1.0, 1.2, 1.3 ms | 2.0, 2.3, 2.6 ms |

The larger tree is deeper, so the same edits copy up more directories.

## What the tests found

- A file that is deleted between `stat` and `open` becomes a whiteout. The scanner reads the upper directory through a `nodev` mount, so that a run cannot make it open
  a device, and the `open` failed with `EACCES`. That was reported as `permission_denied`; it is now a retry.
- The model test disagreed about one modification time: overlayfs sets it when it copies up the data of a renamed file. Plain overlayfs does the same, so it is a stated limit.
- In 60 seeds per backend, one rebase failed with `EINTR`. Parallel writers contended for a directory's copy-up lock, which any signal interrupts, and Go's scheduler sends signals.
  A directory is now copied up before its children are written.

## A closed file that was open for writing

`TestRerunsOfACounterAreSerialized` failed once under the race detector, in three runs of the whole suite under it: a commit was `busy` for 210 ms on a file that the test had closed.
Parallel tests in that process were starting their clusters. A child has its parent's descriptors from its fork until its exec, so the likely cause is a child that was slow to get there.
That was not reproduced. A Go supervisor that writes files and starts processes has the same race, so `Commit` now waits for `syscall.ForkLock`, which Go holds during that interval. The test is unchanged.

## Details

[The manual](../docs/backends.md) has the rules. These hold too:

- Each image starts at a random inode number, and a copy avoids an inode that its executor used for other content in the same second, so programs that trust `stat` data notice a change of equal size and time.
- An executor recognizes another executor's mount by the extended attribute `security.snapws-root.*` or `user.snapws-root.*` of its root, and a copy also by the empty file `.snapws-mount-*` beside it.
  A bind mount of a mount's subdirectory counts as inside that mount. For a copy outside a run root, the executor must be able to reach the copy's root.
- Open files are found with fanotify, or else with leases. If neither works for a changed file, the commit is `permission_denied`. `snapws doctor` tests this.
- The executor calls `fsync` for each changed file and directory, and reads the files back.
  It calls `syncfs` instead for more than 256 files or 16 MiB, or if the last one was over 10 s ago. The mounts of the pool share one every 5 s.
  That waits for the other mounts of the pool, or without a pool for all programs on the file system, where a new mount also calls it, at most every 10 s.
- After a restart, a copy asks storage before it first reports that it has no changes.
  If the data directory is older than the mount's last commit, the answer is `base_expired`.
- Mounting the file system again counts as a reboot, and so does unmounting every overlay of a killed executor.
  A new mount namespace does too, except on ext4, XFS and Btrfs with `/sys/fs`.
- Before a commit, the executor hashes the files that are closed, not excluded, and unchanged for 300 ms.
- It uploads their new chunks early, if those exceed 1.5 MiB, up to 256 MiB between two commits. Storage deletes what no commit uses after ten minutes.
  `executor --no-early-upload` turns it off.
- Once a mount has written 512 paths, inotify lets a capture skip those that nobody has opened or changed.
  The executor uses at most a quarter of `fs.inotify.max_user_watches` and `max_user_instances`.
  Without watches, as on tmpfs or Linux 6.1, a capture examines every written path.
- Base files have inode numbers above 2^53, which are spaced so that JavaScript's numbers stay distinct.
  For that, each entry takes 4 KiB of disk and page cache in its image, or 1 KiB in a workspace of at least 4,096 entries that needs no loop devices.
