# A killed executor waits for the readahead of an ended mount

- **Status:** fixed. A device server of 6d97976 that outlives an upgrade gets the earlier hand-over, with its windows.
- **Found by:** CI, twice in one run, in the clean-up of `TestSignalEndsALazyRunWhileItsExecutorIsPaused`. It repeated in 1 of 207 runs of that test.
- **Symptom:** After `SIGKILL`, the executor had not exited within 2 min. Its last thread waited in `truncate_inode_pages_range`, below `erofs_kill_sb` of the wrappers' image.
- **Cause:** The kernel destroys an image in the thread that closes it last, and waits there for pending reads. Only the executor's successor could fetch their content.
  The executor gave an ending overlay to the device server, which kept it until the reads that waited *at that moment* had ended. That missed a kill between the detach and the hand-over,
  a readahead that was still queued in the loop device, and a mount that another program had detached.
- **Fix:** The server and its standby hold each layer with virtual files from its creation, until the executor has closed the layer and every overlay on it, or has exited. They wait on its pidfd,
  because an exiting process closes its socket before its other references. For an inherited overlay, whose layers the executor does not have, they hold the overlay's superblock.
- **A second bug, which had been a lead:** A process of the server that waited in such a close could not be killed. The waiting thread kept the descriptor table, and so `/dev/fuse`, open, and nothing failed the read.
  Both processes now close a mount in the exit of a thread with its own copy of the table. The kernel closes all of that thread's descriptors before it destroys a mount.
- **Cost:** Two messages and two descriptors for each layer that begins incomplete, in place of one message for each unmount. The unmount of an inherited incomplete mount scans for users, because the hold counts as a reference.
- **Tests:** `TestKilledExecutorExitsWhileAReadIsPending` and `TestKilledDeviceServerExitsWhileItDestroysAnImage` in `test/ondemand`. Without holds, all nine cases of the first left the executor in the kernel.
  With a plain `close`, the server stayed until its FUSE connection was aborted through `fusectl`. The clean-up of test clusters kills the executor first again.

| option | verdict |
| --- | --- |
| Hold each overlay's pin instead of the layers | Not built. A successor's scan would take its predecessor's pin for a user, and the server would end every such overlay, outside the executor's batches. |
| A child of the executor as the holder | Not built. A container's first process waits for it, so the container would hang instead. |
| Close a released hold at once | Built, and replaced. By the kernel's code, a destruction that waits holds the superblock's lock, and `sync(2)` in any process then waits too. So the server first waits for the reads that it knows of. |

A tester saw two limits of that wait, with no wrong result. While one read waits, each restart of the executor leaves two descriptors in the server for each inherited incomplete mount.
And a standby that takes over closes the released holds before the kernel has sent the waiting reads again.
