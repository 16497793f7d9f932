# A failed rebase left a deleted overlay at the target

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Near the executor's limit of open files, a rebase failed as `internal`. The run's later writes succeeded, read as empty, and were in no commit.
- **Cause:** The new overlay was put beneath the old one, and cloning its pin then failed with `EMFILE`. The rollback unmounted by path, which removes the top mount, the old one.
  Other steps took any error of `open` for a missing mount, so `unmount` could delete the upper directory of an overlay that stayed.
- **Fix:** No step after the move can fail the rebase for lack of a descriptor. A missing pin is cloned before the next unmount or rebase, because kernels before 6.15 cannot clone it before the move.
  The descriptors that undo a freeze are opened before it. Only `ENOENT`, `ENOTDIR` and `ELOOP` mean that a mount is gone, and a scan of `/proc` that lacked descriptors fails.
- **Cost:** None. If `umount2` itself fails after the move, the new overlay stays beneath the old one, read-only: Linux cannot detach it.
- **Test:** `TestRebaseIsAtomicIfASystemCallFails`, and those for `Mount` and `Unmount`. A seccomp listener fails each call of the operation's thread in turn, about 750 in all.
