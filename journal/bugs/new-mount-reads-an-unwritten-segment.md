# New mounts read zeros from a segment after a failed writeback and a kill

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The writeback of a download failed, and the executor was killed. Later mounts read zeros, and committed them.
- **Cause:** The switch of a loop device syncs the segment through another descriptor, after which no new descriptor reports the error. The next process hashed the page cache, which still had the right bytes.
- **Fix:** A segment that an earlier process did not close in order is hashed with `O_DIRECT`. That holds whoever consumed the error, also the kernel's own sync in `LOOP_CHANGE_FD`.
- **Cost:** After a crash, the first mount of each workspace reads its segments from the disk.
- **Test:** `TestSegmentIsVerifiedOnDiskAfterAKill`.
