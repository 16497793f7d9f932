# A canceled run left its unchanged mount on a slow machine

**Found by** CI at a load average above 500: a mount stayed in `TestMountLifetimes/copy`, where unmounts took 4 to 8 s.

**Cause,** inferred from those times. A canceled run waits 5 s for its unmount. The executor ended the unmount when the caller left.

**Fix.** An unmount without `--discard` goes on for up to a minute after its caller has left, within the call's deadline. **Cost.** An interrupted `unmount`, which exits 76, can still succeed afterwards.

An independent tester (a model) found that this also kept the mount from `status` while a pending commit waited for an outage, so that wait still ends with its caller. Only its script checks that.

**Test.** `TestUnmountOutlivesItsCaller` in `test/writeback`.
