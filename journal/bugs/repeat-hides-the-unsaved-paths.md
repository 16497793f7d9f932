# A repeat hid the paths that were not saved

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The repeat of a `put` of an excluded path had an empty `skipped`.
- **Cause:** Storage recorded no such list.
- **Fix:** The repeat of a `put`, `commit-files` or merge of a checkpoint has the same changes, so it gives its own list, with storage's recorded omissions.
- **Second fix:** The repeat of `create`, of a fork's merge, and of a request whose base or proposal is gone lacks the first request's changes. Since format version 5, a keyed request without a mount, and `commit --to-fork`,
  sends its list, and storage records that with the key. Storage decides about outputs, so those are in two further lists, which apply with its recorded omissions. Scanning an import's source again was rejected: it may have changed.
- **Cost:** A new field of the log, and up to 16 KiB for each such key. A longer list ends with an entry for `.` that counts the rest, and omitted outputs are listed by their outermost paths.
- **Third fix:** [A first request before format version 5, and a commit without a base.](repeat-of-a-fork-hides-skipped-paths.md)
- **Test:** `TestResultsWithoutAnAttempt` and `TestRepeatListsWhatTheFirstRequestSkipped` in `test/writeback`, and `TestSkippedReportIsRecordedSinceVersion5WithinItsLimit`.
