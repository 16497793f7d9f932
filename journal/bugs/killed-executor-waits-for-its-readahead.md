# A killed executor waits for the readahead of an ended mount

- **Status:** open. 6d97976 has the same hand-over, and was not tried.
- **Found by:** CI, twice in one run, in the clean-up of `TestSignalEndsALazyRunWhileItsExecutorIsPaused`. It repeated in 1 of 207 runs of that test.
- **Symptom:** After `SIGKILL`, the executor had not exited within 2 min. Its last thread waited in `truncate_inode_pages_range`, below `erofs_kill_sb` of the wrappers' image.
- **Cause:** The kernel destroys an image in the thread that closes it last, and waits there for pending reads. Only the executor's successor could fetch their content.
  `CloseMount` therefore gives an ending overlay to the device server, which keeps it until the reads that wait *at that moment* have ended. The executor keeps the idle layer.
  By the code, that leaves two windows, and the logs do not tell which one was hit: a kill between the detach and the hand-over, and a readahead that is still queued in the loop device at the hand-over.
- **Fix, not built:** The server, and its standby, hold every layer with wrappers from its creation until the executor has released it or exited.
  That makes them the last holder far more often, so the order of their own closes at a kill must be checked with it.
- **Test:** None, because both windows are races. The clean-up of test clusters pauses storage and kills an executor that gets no successor, at any moment of an unmount.
  It now kills the device server first, which fails the pending reads. That hides this bug from the clean-up, and from no `Kill` or `Restart` within a test.
