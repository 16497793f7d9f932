# An imported `.tsbuildinfo` made jobs conflict

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** The first job on a branch saved its record in the workspace, and the second exited 3.
- **Cause:** An exclude rule covers only new paths, so the imported record had become a source.
- **Fix:** [The same as for the rebase.](rebase-keeps-tsbuildinfo-and-drops-its-outputs.md)
- **Test:** `TestRecordOfAnIncrementalBuildStaysWithItsOutputs` in `test/writeback`.
