# After an upgrade, a commit reported an earlier fork and saved no later change

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** An executor of 6d97976 had an unreported fork or replay. After its upgrade and further edits, a plain `commit` exited 0 with `repeated: true`, and the edits stayed in the mount (C27).
- **Cause:** Such a result has no digest of the mount's changes, and a missing digest counted as "no later change".
- **Fix:** It counts as a later change, like any mount that cannot be compared.
- **Cost:** That plain commit fails once even if nothing has changed. A repeat with the same `--to-fork` or `--request-id` returns the result.
- **Test:** `TestUnreportedResultOfTheReleaseHidesNoLaterChange` in `test/upgrade`.
