# An excluded file counted against the size limit

**Found by** an independent tester (a model). With `build/` excluded, `truncate -s 200G build/disk.img; rm notes` made the commit `limit_exceeded` (L3). Nothing was lost.

**Cause.** The search for the moved `notes` scans the excluded directories, and that scan applied the workspace's limit to all that it saw.

**Fix.** The scan checks no byte total, and caps each file's size at one chunk. The capture that follows still checks the files that it saves.

**Not covered.** The limit on the number of entries still applies to the scan, whose memory it bounds.

**Cost.** None known.

**Test.** `TestExcludedFileAboveTheLimitDoesNotBlockTheSearchForMoves` in `test/writeback`.
