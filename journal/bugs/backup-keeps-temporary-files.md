# A killed backup's temporary files kept purged content

- **Found by:** an independent tester (a model), before a release.
- **Symptom:** After a purge and `backup create --keep 1`, the secret was still in `packs/.ID…` of the location.
- **Cause:** The directory store hid names with a leading dot, and nothing deleted them.
- **Fix:** Pruning deletes the temporary files that existed before its snapshot. A paused writer's rename then fails.
- **Cost:** None.
- **Tests:** `TestPruneDeletesTheTemporaryFileOfAKilledBackup`.
