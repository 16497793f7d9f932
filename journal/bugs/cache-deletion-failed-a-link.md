# A mount failed as `internal` if the cache was deleted during a link

- **Status:** fixed.
- **Found by:** the script of an independent tester (a model), in 3 of 9 runs.
- **Symptom:** `mount` exited 1 with `link ...segment: no such file or directory`.
- **Cause:** The cache directory was deleted between its creation and the link that names a new segment.
- **Fix:** That segment counts as deleted, like one that is deleted just after the link.
- **Cost:** None.
- **Test:** `TestSegmentWithoutALinkTargetCountsAsDeleted`.
