# `tsc` kept another branch's JavaScript

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `outDir: lib`, a job saved `lib/` and skipped its `.tsbuildinfo`. On the workspace's branch, `tsc` then emitted nothing.
- **Cause:** The profile made the record regenerable, and not every directory that it can describe.
- **Fix:** The profile excludes `*.tsbuildinfo`. Skipping every ignored path would lose `.env` and results. A workspace stores its rules, so one that has the earlier profile must be configured again.
- **Cost:** Each job's first `tsc` is a full build.
- **Test:** `TestProfileSavesNoRecordOfAnIncrementalBuild` in `test/writeback`.
