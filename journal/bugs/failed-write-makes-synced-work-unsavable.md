# One mount's failed write made another's synced work unsavable

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Every command on a mount that had written nothing during the failure was `base_damaged`, although its files could be read.
- **Cause:** The kernel does not say whose write failed, and nothing passed that refusal.
- **Fix:** `commit --to-fork NAME --accept-torn-files` saves the files as they read now. It records nothing as saved, and overwrites no workspace. Either flag alone is still refused.
- **Cost:** None.
- **Test:** `TestSyncedWorkIsSavedToAForkAfterAnotherMountsFailedWrite`.
