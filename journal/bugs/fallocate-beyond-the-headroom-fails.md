# One `fallocate` beyond the pool's headroom fails

- **Status:** open. [The pool](../pool.md) caused it.
- **Symptom:** A run preallocates a file that is within its size limit and fits the disk, and gets `ENOSPC`.
- **Cause:** The pool grows ahead of the writes that the executor observes. One system call can need more than is allocated, and nothing can make it wait.
- **Why no fix:** Accepting it needs blocks that are not allocated, which is how [writes were lost](full-disk-loses-writes-of-a-volume.md). Allocating every mount's limit would fit three mounts on a disk.
- **Avoid it** with a larger `--pool-headroom`.
- **Test:** `TestFallocateBeyondTheHeadroomFails` in `test/knownbugs`, as an expected failure.
