# `cleanup` unmounted the mount of a live run

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A `run --ttl 0` was older than `--older-than`, had no changes, and had no file or working directory in its mount. `cleanup` removed that mount (M30).
- **Cause:** Without a TTL, nothing told the executor that the run lived.
- **Fix:** A run, `KeepRenewed` and a Python `with` block hold a lock on one byte of the mount's parent directory, which the kernel releases at their death. `cleanup` keeps such a mount.
- **Rejected:** A descriptor of the mount's root would make the run's own `rebase` busy.
- **Not covered:** A caller that cannot open the parent directory.
- **Cost:** One descriptor for each run.
- **Test:** `TestRunLifetime` in `test/writeback`, and `test_live_block_keeps_its_mount`.
