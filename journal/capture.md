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
