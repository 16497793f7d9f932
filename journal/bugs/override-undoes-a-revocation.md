# `declare-lost` can undo a revocation

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [the fix for restores](restore-undoes-revocation.md).
- **Trigger:** An executor is revoked while the later survivors are down, and `declare-lost` then removes the majority. Or a backup from before the revocation of an executor that another issuer certified is restored.
- **Symptom:** The executor reads and changes every workspace again (Z5).
- **Cause:** Revocations are only in the replicated state, which both operations roll back. The CA's record covers only a restore, and only its own certificates.
- **Rejected:** Taking the list from the executors' copies would let any executor revoke another.
- **Test:** `TestOverrideUndoesARevocation` in `test/knownbugs`, as an expected failure, for the first trigger.
