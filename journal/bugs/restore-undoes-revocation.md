# A restore under the same CA undid revocations

**Status.** Fixed. [Certificates of another issuer](override-undoes-a-revocation.md) have a fix of their own.

**Found by** an independent tester (a model).

**Symptom.** An executor was revoked after the backup, and deleted from `ca/nodes/`. After the restore of the only cell it read workspaces again.

**Cause.** Revocations are only in the replicated state, and `cluster revoke` runs on a storage node, which has neither the CA nor the backup's location.

**Fix.** The CA records each executor that it writes to `nodes/`. `cluster init --backup` gives the founders those whose directory is gone. They refuse these names from their start, and the leader adds them to the log.

Three other sources were considered. The executors' copies of the list would let any executor revoke another. The sessions in the backup, less `ca/nodes/`, would revoke every executor of another issuer.
Refusing every certificate from before the restore that is not in `ca/nodes/` has the same fault, and peers check names only.

**Cost.** An executor whose directory was deleted without a revocation is revoked too. One that an earlier release issued is recorded only by its next `cluster renew`.

**Test.** `TestRestoreRevokesTheIdentitiesThatTheOperatorHasDeleted`.
