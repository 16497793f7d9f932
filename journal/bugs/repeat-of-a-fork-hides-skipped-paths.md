# The repeat of a commit without a base lists no skipped path

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** `commit --to-fork NAME --accept-torn-files --request-id KEY` saves a mount whose base is lost, and is repeated.
- **Symptom:** The repeat has an empty `skipped` (N42). The first response listed seven entries, among them files whose content is lost. A caller that missed it takes the fork for complete.
  While a storage node of 6d97976 is a member, the repeats of `create`, `merge --fork` and every `commit --to-fork` have an empty list too.
- **Cause:** These are gaps of [the recorded lists](repeat-hides-the-unsaved-paths.md). `publishWithoutBase` sets no `SkippedReport`, and storage records one only since format version 5.
- **Proposed fix:** Set the report in `publishWithoutBase`. Before version 5, give a repeat an entry for `.` which says that the list was not recorded.
- **Test:** `TestForkWithoutABaseHasNoSkippedReport` in `internal/executor/writeback`, an expected failure. The case of earlier format versions has none.
