# A different request with a used request ID is replayed, not refused

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** `create` repeats an ID with another `--from` directory, or `commit` with other preconditions. It exits 0 with the first result and `replayed: true`.
- **Cause:** The comparison with the first request covers neither the source directory nor the preconditions (V10).
- **Suggested fix:** Record both with the result, and compare them.
- **Test:** `TestCreateFromAnotherDirectoryIsReplayed` in `test/knownbugs`, as an expected failure.
