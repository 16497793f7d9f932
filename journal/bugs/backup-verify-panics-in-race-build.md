# `backup verify` panicked in a race build

- **Status:** fixed.
- **Found by:** `TestBackupsRestoreUnderFaultsAndMembershipChanges`, as exit code 2 without output, because the test discarded standard error. An independent tester (a model) found this panic. That it was that failure is an inference.
- **Symptom:** `panic: incorrect SeekGE`, or `pebble: invariant violation`, once the scratch database had flushed.
- **Cause:** Each backup's rows were deleted by a range that starts at the empty key. Pebble reads such a span back with a nil start, which it takes for an invalid one. Only race builds check that.
- **Fix:** The range starts at `"\x00"`. No other range deletion starts at the empty key. Tests now log the standard error of their commands (`test/testcommand`).
- **Cost:** None.
- **Test:** `TestScratchStateDeletesOnlyRows` in `internal/admin/backup`, with `-race`.
