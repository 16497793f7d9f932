# `tsc` kept another branch's JavaScript

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `outDir: lib`, a job saved `lib/` and skipped its `.tsbuildinfo`. On the workspace's branch, `tsc` then emitted nothing.
- **Cause:** The profile made the record regenerable, and not every directory that it can describe.
- **Fix:** The record is regenerable only if the `outDir` that it names is. Skipping every ignored path would lose `.env` and results.
  The first version excluded `*.tsbuildinfo`. A second tester showed that an imported one then made any two jobs conflict, and that a rebase kept a new one while it dropped `dist/`.
- **Second fix:** The same happened with `outFile`, and without either option, where `tsc` writes beside its inputs. A developer (a model) reproduced both with TypeScript 5.8.
  The record now also stays with those files, if they exist. So that of `noEmit`, which has none, is still regenerable.
- **Cost:** Two jobs that build into a saved directory conflict on the record, until that directory is declared regenerable.
- **Test:** `TestRecordOfAnIncrementalBuildStaysWithItsOutputs` and `TestRecordWithoutAnOutputDirectoryStaysWithItsOutputs` in `test/writeback`.
