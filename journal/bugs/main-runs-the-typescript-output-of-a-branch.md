# `tsc` kept another branch's JavaScript

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `outDir: lib`, a job saved `lib/` and skipped its `.tsbuildinfo`. On the workspace's branch, `tsc` then emitted nothing.
- **Cause:** The profile made the record regenerable, and not every directory that it can describe.
- **Fix:** The record is regenerable only if the `outDir` that it names is. Skipping every ignored path would lose `.env` and results.
  The first version excluded `*.tsbuildinfo`. A second tester showed that an imported one then made any two jobs conflict, and that a rebase kept a new one while it dropped `dist/`.
- **Cost:** Two jobs that build into a saved directory conflict on the record, until that directory is declared regenerable. A record without `outDir` is still omitted.
- **Test:** `TestRecordOfAnIncrementalBuildStaysWithItsOutputs` in `test/writeback`.
