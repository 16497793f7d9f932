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

**Not covered.** Without root, other users' processes. A reader in a bind mount that was detached while the overlay itself is in place.

**Failed attempt.** The kernel lists no detached mount, so only its users show it. Comparing the device of every thread's directories and descriptors at each unmount passed the test below.
It took 148 to 248 ms, and 135 to 189 ms of processor time, against 0.3 to 0.6 ms for the listing of mounts (five runs; 1,170 processes with 4,500 threads on 32 cores at a load of 100).
It was not kept: at 111 runs a second that is about 18 cores on such a machine, and it grows with each executor there. Scans of that kind for each unmount [have collapsed a machine before](../unmount.md).
A scan that all executors share was not tried. It would have to tell a reader from the detached clone that each executor holds of its own mounts, and to cover all their PID namespaces.

**Tests.** `internal/executor/snapshot/backends/users_test.go`. `TestUnmountMissesAReaderInADetachedMount` in `test/knownbugs` shows the open case, as an expected failure.
