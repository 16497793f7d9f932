# Shared paths, and a script named `build`, were omitted as outputs

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Beside any commit, a shared `dist/NOTES.md`, `memory/build/howto.md` and the file `scripts/build` under the rule `build/` were in no generation.
- **Cause:** Only the match was tested for being shared, and only under a private checkout. The glob dropped its trailing slash.
- **Fix:** A shared path is below no regenerable root, a trailing slash matches only directories, and a tracked file is never regenerable.
- **Cost:** A symbolic link named `node_modules` is saved under the rule `node_modules/`. Tracked outputs of two runs conflict.
- **Test:** `TestTrailingSlashMatchesOnlyDirectories` in `internal/executor/pathrules`, `TestChangeIsSavedUnlessAllEvidenceMakesItOptional` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
