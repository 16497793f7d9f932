# Valid requests are refused, or space is not freed

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A mount that is rebased often pins dead cache segments until all mounts get `no_space`. A mount that cannot fit evicts others. An excluded file past a limit blocks `unmount`. A pack that stops being shared is not collected.
- **Cause:** `Pin.Attach` pins every current segment, early downloads reserve by eviction, `unmount` captures excluded paths, and `releasePack` notes no garbage.
- **Suggested fix:** Pin only the segments that the tree uses, reserve without eviction, pass the capture options to `unmount`, and keep the workspace in the collection queue.
- **Test:** `TestRebasedMountPinsDeadSegments`, `TestExcludedFileAboveTheLimitBlocksUnmount` in `test/knownbugs`, as an expected failure.
