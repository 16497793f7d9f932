# A merged creation hides a recreated parent

- **Status:** fixed. Found by the fault suite, once in nine runs, as `missed conflict` of a `put`.
- **Symptom:** A run added `job/results/first`. Other commits had deleted `job`, and then created `job/results`. The run's commit was accepted into the new `job`.
- **Cause:** Both sides created `job/results`, and storage merged that before it checked the parent. The file's own parent was new, so it had no base to check.
- **Fix:** A merged creation checks its parent as every other addition does.
- **Test:** `TestRecreatedDirectoryRefusesASubdirectoryThatBothSidesAdd` in `test/writeback`, and the model of `internal/storage/state`.
