# A repository in a cache directory was saved without its work tree

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Beside any commit, `HEAD` had the new commit and the work tree the old file.
- **Cause:** `.git` is atomic and so was saved, while its work tree inherited the tag.
- **Fix:** A work tree inherits no regenerable root.
- **Cost:** Its files can conflict, as its `.git` could.
- **Test:** `TestChangeIsSavedUnlessAllEvidenceMakesItOptional` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
