# The repeat of a commit without a base listed no skipped path

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** `commit --to-fork NAME --accept-torn-files --request-id KEY` saves a mount whose base is lost, and is repeated.
- **Symptom:** The repeat has an empty `skipped` (N42). The first response listed seven entries, among them files whose content is lost. A caller that missed it takes the fork for complete.
  While a storage node of 6d97976 is a member, the repeats of `create`, `merge --fork` and every `commit --to-fork` have an empty list too.
- **Cause:** These are gaps of [the recorded lists](repeat-hides-the-unsaved-paths.md). `publishWithoutBase` sets no `SkippedReport`, and storage records one only since format version 5.
- **Fix:** `publishWithoutBase` sends the report. Every keyed request that can have one sends it even if it is empty, so a result without one is known to be unrecorded. Its repeat lists `.`, with a reason that says so.
- **Cost:** Three bytes for each such key. The repeat of a request from before format version 5 has that entry even if nothing was skipped.
- **Test:** `TestForkWithoutABaseRecordsItsSkippedPaths` and `TestRepeatTellsAnEmptyReportFromAMissingOne` in `internal/executor/writeback`.
