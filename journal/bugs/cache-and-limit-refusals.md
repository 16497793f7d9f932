# Valid requests are refused, or space is not freed

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A mount that is rebased often pins dead cache segments until all mounts get `no_space`. A mount that cannot fit evicts others. An excluded file past a limit blocks `unmount`.
- **Cause:** `Pin.Attach` pins every current segment, early downloads reserve by eviction, and `unmount` captures excluded paths.
- **Suggested fix:** Pin only the segments that the tree uses, reserve without eviction, and pass the capture options to `unmount`.
- **Test:** `TestRebasedMountPinsDeadSegments`, `TestExcludedFileAboveTheLimitBlocksUnmount` in `test/knownbugs`, as an expected failure.
