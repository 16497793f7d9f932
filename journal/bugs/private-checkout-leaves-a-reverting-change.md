# A skipped checkout left a change that reverted the job

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A submodule with its own `.git` directory kept its old checkout. So did a `HEAD` that named an alias of the job's branch.
- **Cause:** Any `.git/HEAD` counted as a checkout, and a symbolic ref read as unchanged.
- **Fix:** Neither is private: an outer index must not name the work tree, and the workspace's branch must be a direct ref.
- **Cost:** A nested repository's commit reads the outer indexes.
- **Test:** `TestCheckoutThatMustFollowTheJobIsSavedWithAWarning` in `test/writeback`.
