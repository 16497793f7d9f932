# A restore under a shorter retention collected the backup's history

- **Found by:** an independent tester (a model).
- **Symptom:** A backup of a cluster with `--retention 1h` was restored with `5s`. Within 6 s three generations and a deleted workspace were gone. The default does the same to a backup with a longer retention.
- **Cause:** The first tick replaces the backup's retention by the nodes' flag, and nothing showed the operator that they differ.
- **Fix:** Until the restored log has an entry, a node refuses to start with a shorter retention if that would free history at once. The message names the backup's.
- **Rejected:** Keeping the backup's retention unless the flag is given. The packaged configuration always gives it.
- **Cost:** A restore that is meant to lower the retention takes one more restart.
- **Test:** `TestRestoredNodeRefusesARetentionThatFreesHistory`.
