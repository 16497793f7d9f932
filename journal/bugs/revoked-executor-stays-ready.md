# A revoked executor passed `/readyz`

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** 45 s after `cluster revoke`, it was ready and every mount was `permission_denied`.

**Cause.** The check did not consider storage.

**Fix.** It fails from a denied heartbeat until one succeeds. An outage of storage still leaves it ready.

**Cost.** None.

**Test.** `TestRevocationCoversEveryCell`.
