# A fork's merge took a skipped path for saved

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After a merge had skipped `.env`, `--save .env` saved nothing. If the source had an equal file, a later merge saved the fork's secret.
- **Cause:** The merge guessed from the current rules and the head.
- **Fix:** [A fork merges completely](../fork-merges.md). An excluded path that the source generation lacks needs `--save` for each change, which also covers the marks of earlier releases.
- **Cost:** A new refusal, which names its way out.
- **Test:** `TestLaterForkMerges` and `TestForkMerges/Excluded`.
