# A step that was replayed is saved twice

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A script repeated `echo charge >> ledger; snapws commit . --path ledger --request-id step-1`, which was replayed. Its next commit, with the key `step-2`, exited 0, and `ledger` had both lines (C13).
- **Cause:** A new key was the documented way to save the replayed changes anyway, and the next step's key looks the same.
- **Fix:** No key permits that. Only `--replayed-changes=save` does, and `skip` commits the rest. The repeat that `run` prints has its own value of the flag.
- **Failed attempts:** Two earlier fixes told some keys from others ([their record](replayed-commit-is-applied-twice.md)).
- **Cost:** A program that saved such a mount with a new key needs the flag.
- **Test:** `TestReplayedStepIsNotSavedTwice` in `test/writeback`, and `test_replayed_step_is_saved_only_on_request`.
