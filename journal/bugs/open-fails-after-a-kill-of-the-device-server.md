# An `open` failed with `EIO` after a kill of the device server

- **Status:** fixed.
- **Found by:** `TestReadsSurviveKillsOfAnyOneProcess/misses/loop`, once, in a race build at a load average above 150.
- **Symptom:** A reader got `input/output error` although a standby took over. No failure was recorded, because the server never saw the read, so the mount could still commit.
- **Cause:** A thread that waits in `read(2)` on `/dev/fuse` and is woken by `SIGKILL` still takes a request that arrives before it runs. The kernel then copies the request into the thread's buffer.
  A thread that has not had a request yet has no page there, and a page fault fails while `SIGKILL` is pending. The kernel ends a request that it cannot copy with `EIO`, so `FUSE_NOTIFY_RESEND` has nothing to resend. A reply can fail likewise.
  `read(2)` and page faults of a run repeat a failed readahead, which hid it. A copy-up does not.
- **Fix:** Requests and replies pass through pipes with `splice(2)`, which accesses no memory of the process while it holds a request. Touching or locking the buffers would have left the faults of page migration and NUMA balancing.
- **Cost:** Two more system calls for each request. The largest read is 512 KiB instead of 1 MiB, so that a reply fits into a pipe of the default maximum size. A server has 4 to 16 pipes of 256 pages, which count towards `fs.pipe-user-pages-soft` for root. Where it cannot size them, mounts are complete.
- **Test:** `TestReadThatFollowsAKillIsResentToTheStandby` reads directly after each of 20 kills. It failed in 18 of 20 runs before, mostly at the first or second kill, and passed 1,600 kills with the fix.
