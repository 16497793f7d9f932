# A rebase kept the record of `tsc` and dropped its outputs

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** After the rebase `tsc` emitted nothing, and `dist` had the old code.
- **Cause:** [A first fix](main-runs-the-typescript-output-of-a-branch.md) excluded `*.tsbuildinfo`, and a rebase carries excluded files over.
- **Fix:** The record is not excluded. It is regenerable if its `outDir` is.
- **Test:** `TestRecordOfAnIncrementalBuildStaysWithItsOutputs` in `test/writeback`.
