# `dev down` omitted the mounts of a dead executor

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** It printed no `kept_paths` although a mount had unsaved changes.
- **Cause:** The error of `ListMounts` was ignored.
- **Fix:** If an executor does not answer, the mounts in its store are listed.
- **Cost:** A dead executor's unchanged mounts are listed too.
- **Tests:** `dev.txtar` in `test/script`.
