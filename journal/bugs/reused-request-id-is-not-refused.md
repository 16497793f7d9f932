# A different request with a used request ID was replayed, not refused

- **Status:** fixed, for keys that are first used once format version 3 is active.
- **Found by:** an independent tester (a model).
- **Symptom:** `create` repeated an ID with another `--from` directory, or `commit` with other preconditions. It exited 0 with the first result and `replayed: true`. So did `put` with another path.
- **Cause:** The comparison with the first request covered only its operation and its source workspace (V10).
- **Fix:** Storage records digests of those arguments with the key, and refuses a repeat that has one which the first lacked. A repeat may omit preconditions:
  the first may have inherited some, and `run --request-id KEY -- true` must be able to ask for any key's result. Two tar archives are not compared.
- **Fault of the first fix:** A key that `run -- true` had taken refused the original commit for its preconditions, so its changes were not marked as replayed.
  A commit without changes now records no arguments (`TestRunWithTheKeyOfAPendingCommitGivesAFinalAnswer`).
- **Cost:** Eight bytes for each argument in a key's record. A repeat of `create` must name the same directory.
- **Test:** `TestRequestIDWithOtherArgumentsIsRefused` in `test/writeback`, and `test_repeated_run_with_another_precondition_is_refused`.
