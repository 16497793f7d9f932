# `declare-lost` or a restore can undo a revocation

- **Status:** fixed for `declare-lost`. Open for a restore, if another issuer certified the executor.
- **Found by:** a developer (a model), as a limit of [the fix for restores](restore-undoes-revocation.md).
- **Trigger:** An executor is revoked while the later survivors are down, and `declare-lost` then removes the majority. Or a backup from before the revocation of an executor that another issuer certified is restored.
- **Symptom:** The executor reads and changes every workspace again (Z5).
- **Cause:** Revocations are only in the replicated state, which both operations roll back. The command confirmed what only a majority had. The CA's record covers only its own certificates.
- **Fix:** `cluster revoke` succeeds only once every member has applied the revocation, and so has synced it. Any survivor then has it.
- **Cost:** While a member is down, the revocation takes effect as before, but the command exits 75 after 30 s, and must be repeated. The command of release 6d97976 still exits 0.
- **Still open:** After the loss of every storage node, neither the backup nor the CA has heard of the revocation.

| option for a restore | verdict |
| --- | --- |
| Take the list from the executors' copies | Any executor could revoke another. |
| The same, with a storage node's signature on the list | The revoked executor is served until another one has connected. Not built. |
| Refuse every executor that the CA does not know until the operator names it | A platform that adds machines by itself would need that for each new one, for good. Not built. |

- **Tests:** `TestConfirmedRevocationSurvivesTheOverride` in `test/knownbugs`. `TestRestoreUndoesTheRevocationOfAnExecutorThatTheCADoesNotKnow` there is an expected failure.
