# A valid mount, rebase or unmount is refused

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount that is rebased often fills a small cache with dead segments, or an excluded file exceeds a workspace's limits.
- **Cause:** `Pin.Attach` pins every current segment (K5, K6), and `unmount` captures excluded paths (M21).
- **Suggested fix:** Pin only the segments that the tree uses, and pass the capture options to `unmount`.
- **Test:** `TestRebasedMountPinsDeadSegments`, `TestExcludedFileAboveTheLimitBlocksUnmount` in `test/knownbugs`, as an expected failure.
