# A conflict of `put` did not say why the merge failed

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A JSON file with `NaN` never merged, and the error named no cause.
- **Cause:** The message was rebuilt without the reasons.
- **Fix:** It is built once, with them.
- **Cost:** None.
- **Test:** `TestPutOfAMergeableFileReportsWhatBecameOfIt`.
