# The end of a Python `with` block unmounted the next mount at its path

- **Found by** an independent tester (a model).
- **Symptom.** A block called `mount.unmount()`, and another process mounted at that path. The block's end unmounted the successor. If that had changes, the block removed its TTL and named it as `kept_path` (M1, A35, CP11).
- **Cause.** The block named its mount by the path alone. So did its renewals, each method of a Python mount, and Go's `KeepRenewed`.
- **Fix.** Those calls send the header `Snapws-Mount-Id`, and the executor answers `not_found` for any other mount. It is a header because earlier executors refuse an unknown JSON field.
  The block's unmount also sends `mount_id`, which executors check since release 9f07e9e. The lock that keeps a path from `cleanup` and expiry is released by `mount.unmount()`, or by the first renewal that finds the mount ended.
- **Cost.** A Python mount object no longer works on a later mount at its path.
- **Limits.** An executor of an earlier release ignores the header. After another caller's unmount, the lock delays the successor's cleanup and expiry until the next renewal, for up to a minute.
- **Second fix.** A call that got no reply left a record on whichever mount had the path. Only `BeginCommit` stores a request now, and it names the mount ([the commit protocol](../commit-protocol.md)).
- **Test.** `clients/python/tests/test_ended_mounts.py`, and `TestClientDistinguishesEndedMounts` in `test/writeback`.
