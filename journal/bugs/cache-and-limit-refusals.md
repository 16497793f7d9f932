# Valid requests are refused, or space is not freed

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A mount that is rebased often pins dead cache segments until all mounts get `no_space`. A mount that cannot fit evicts others. An excluded file past a limit blocks `unmount`. Path rules above 64 KiB are refused. A pack that stops being shared is not collected.
- **Cause:** `Pin.Attach` pins every current segment, early downloads reserve by eviction, `unmount` captures excluded paths, `maxRulesBytes` is below the stated limits, and `releasePack` notes no garbage.
- **Suggested fix:** Pin only the segments that the tree uses, reserve without eviction, pass the capture options to `unmount`, raise the limit, and keep the workspace in the collection queue.
- **Test:** `TestRebasedMountPinsDeadSegments`, `TestExcludedFileAboveTheLimitBlocksUnmount`, `TestPathRulesWithinTheLimitsAreRefused` in `test/knownbugs`, as an expected failure.
