# A resumed import did not list what it left out

- **Found by** an independent check (a model).
- **Symptom.** A source with a FIFO was `identical`, without `skipped`.
- **Cause.** `CompareSource` dropped the skipped paths of its capture.
- **Fix.** It returns them, as `Create` does.
- **Cost.** None.
- **Test.** `TestResumedImportListsSkippedPaths`.
