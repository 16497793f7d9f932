# A failed run deleted the output that it had to save

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `run --save dist` failed in its commit or its command. `dist` was excluded, so the mount counted as unchanged and was removed with the only copy.
- **Cause:** `status`, `unmount` and a TTL listed the changes without the `--save` paths.
- **Fix:** A run gives them to `Mount`, and they hold for each commit of that mount and of its checkpoints. Those of any other commit count as unsaved from its first call until a commit succeeds.
  No later commit inherits the latter: whoever drops `--save .env` after a refusal must not save it. The clients store a request that has only these options with `BeginCommit`.
- **Cost:** After a failed `commit --save`, `unmount` needs another commit or `--discard`.
- **Not covered:** An executor of 6d97976 ignores the run's paths.
- **Test:** `TestPathsToSaveAreUnsavedWorkAfterAFailure`, and for Python `test_failed_work_keeps_the_excluded_output_that_the_run_must_save`.
