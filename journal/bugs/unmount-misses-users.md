# `unmount`, `rebase` and `cleanup` missed some users of a mount

**Found by** independent testers (models).

**Symptom.** They ended a mount under a sandbox that had bound its parent or had bound it read-only, under a process whose main thread had exited, and after a rename of its parent.
Later writes vanished, and readers saw deleted files return.

**Cause.** The check compared the text of `/proc/PID` links with the executor's path, read only the main thread, skipped read-only bind mounts, and took a mount that had left its path for an unused one.

**Fix.** An overlay's users are found by device, and a copy's by inode, and by its unique hidden name in the last check. Each thread with its own descriptor table or directories is read (`kcmp` finds them),
also for a live rebase. Every bind mount counts. A mount is followed through its open parent, and one that is detached is looked for in all processes.
Recovery refuses to put a second overlay on the upper directory of one that was moved.

A writer from before an executor's restart was missed too. That ended when mounts on demand stopped being replaced at a restart; `TestMountSurvivesTheDaemon` keeps a process across one.

**Cost.** Listing the threads added 0.11 s to a check of 0.4 s, with 8,600 threads on 32 cores at a load of 500. An overlay that has only one mount still skips it.
A read-only bind mount now keeps a mount busy even without a process inside.

**Detached bind mounts.** The kernel lists no detached mount, so only its users show it. Each unmount of an overlay compares the device of every thread's directories and descriptors.
A first attempt ran one scan for each unmount: 135 to 189 ms of processor time with 1,170 processes, or about 18 cores at 111 runs a second.
Executors with the same PID namespace, user namespace and credentials now share each scan, [as they do the listing of mounts](../unmount.md). It records each device's only user.
If that is not the executor, a scan of its own names the process, and exempts the executor's detached clone by its mount ID.
The scan reads no mappings and passes `AT_STATX_DONT_SYNC`. It skips a process on which a call blocks for 1 s all the same.
A copy had the same gap. There a link's path is looked up below the copy's root, and if a subdirectory was bound, its inode number is compared with those of the copy. That walk needs no privilege, and runs only if a process uses such a mount.

**Cost of the scan.** It takes 32 to 35 ms on four threads, and 64 to 69 ms of processor time (`BenchmarkProcessScan`, three runs; 810 processes with 2,200 threads on 32 cores at a load of 55).
An overlay's unmount or rebase waits for the scan in progress, a pause of up to 50 ms, and the next scan. Shared scans overlap only if one takes over 2 s. It was not measured with 1,000 executors.

**Not covered.** Without root: other users' processes, which `/proc` hides. That is a limit of the product.
In a detached bind mount: a process that has only a mapping or a deleted file of a copy, and one that the scan skips as blocked.

**Tests.** `internal/executor/snapshot/backends/users_test.go` and `test/knownbugs/detachedreader_test.go`.
`TestUnprivilegedCheckMissesAnotherUsersProcess` in `internal/executor/snapshot/usage` shows the first open case, as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds for an executor without root.** `/proc` denies it another user's directories and descriptors. A lease would reveal an open regular file, but not a working directory.
