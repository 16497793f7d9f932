# A source that Git no longer ignored was dropped as regenerable

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A job added `src/build/index.js` and `!/src/build/` to `.gitignore`. Its commit saved the exception and not the file.
- **Cause:** Only the base's `.gitignore` files were read.
- **Fix:** The base and the mount must both ignore the match.
- **Cost:** A branch that removes a line of `.gitignore` saves that directory.
- **Test:** `TestChangeIsSavedUnlessAllEvidenceMakesItOptional` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
