# A successful `run` left a mount that no result named

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A rerun committed, and neither its mount nor the first execution's could be removed. `kept_path` named one, and the other stayed unnamed until its TTL ended.
  A cancelled Go `Run` could also say twice that a mount "is left in place", or say so of one that it had then removed.
- **Cause:** In Go and Python, only an error listed the mounts other than `kept_path`. `Mount` and `Run` each added their own note.
- **Fix:** The result has `left_paths`, and the command line prints them. An error has one note for each mount, and none after a successful unmount.
- **Cost:** None.
- **Test:** `TestSuccessfulRunNamesEveryRemainingMount` and `TestCanceledRunNamesARemainingMountOnce` in `client`, and `test_successful_run_names_every_remaining_mount`.
