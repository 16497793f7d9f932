# A run kept the wrong one of its executions

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The executor was down when a rerun ended. `kept_path` was the refused first execution, and the TTL ended the complete rerun.
  Conversely, a rerun that failed or timed out halfway replaced the complete first execution. And a run that succeeded named a superseded mount as `kept_path`, if that could not be removed.
- **Cause:** Go and Python asked the executor whether the newer mount had changes. One that is down cannot say, and changes do not make an execution complete.
- **Fix:** The client decides from what it knows: an execution supersedes an earlier one only if its work succeeded. The other mount is in `left_paths`, with its TTL.
  `base_generation` is that of `kept_path` after a failure, and `--discard-on-failure` discards both mounts.
- **Cost:** After a failed rerun with changes, two mounts stay until the TTL ends one.
- **Test:** `TestRuns` in `test/conformance`.
