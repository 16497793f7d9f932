# A timed-out run names a `kept_path` that is then removed

- **Status:** fixed. Release 6d97976 did not have it.
- **Found by:** a developer, in 2 of 31 runs with `--timeout 300ms`, and a tester, eight times in a recorded load. Both are models.
- **Symptom:** `kept_path` names a mount that is `not_found` a moment later (A11). 500 further runs showed no lost work.
- **Cause:** The command [stops waiting for its unmount](../cleanup-within-the-timeout.md) at `--timeout`, and the executor then completes it. That unmount refuses a mount with unsaved changes.
- **Fix:** A run remembers each unmount without a response. If the executor answers its next call, the run repeats that unmount, and so learns the result. Otherwise `kept_until` is the present, and the message says that the unmount may still complete.
  Before, `kept_until` promised the rest of the TTL, or was absent. Python's runs and `with` blocks do the same.
- **Rejected:** Without a response, the result cannot be known. Leaving the path out would hide unsaved work. Asking for the changes first, and unmounting only after the answer, would [keep each mount of a paused executor](commands-outlast-their-bounds.md) again.
- **Test:** `TestRunPromisesNoMountWhoseUnmountIsPending` in `client`, and `test_run_promises_no_mount_whose_unmount_is_pending`.
