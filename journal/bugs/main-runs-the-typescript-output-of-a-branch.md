# `tsc` kept another branch's JavaScript

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `outDir: lib`, a job saved `lib/` and skipped its `.tsbuildinfo`. On the workspace's branch, `tsc` then emitted nothing.
- **Cause:** The profile made the record regenerable, and not every directory that it can describe.
- **Fix:** The profile excludes new `*.tsbuildinfo` files, and a saved one is regenerable only if the `outDir` that it names is. Skipping every ignored path would lose `.env` and results. The first version only excluded it, and a second tester showed that an imported one then made any two jobs conflict.
- **Cost:** Without a saved record, each job's first `tsc` is a full build. With one whose outputs are saved, two jobs that build conflict. A saved record without `outDir` is still omitted.
- **Test:** `TestProfileSavesNoRecordOfAnIncrementalBuild` in `test/writeback`.
