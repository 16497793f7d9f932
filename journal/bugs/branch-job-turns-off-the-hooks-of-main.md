# A job on a branch turned off the workspace's hooks

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** husky's `core.hooksPath` was saved, and its regenerable directory was skipped.
- **Cause:** `config` is always saved.
- **Fix:** The files below a new `core.hooksPath` are saved, and yield only to upstream's change of the same path. As required files, those of any two jobs would conflict.
- **Cost:** A changed `config` is read twice more.
- **Test:** `TestHooksAreSavedWithTheSettingThatNamesThem` in `test/writeback`.
