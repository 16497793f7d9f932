# A token reached other tenants through an executor during an upgrade

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** With storage at 53cc2b5, a token for `acme/` listed every tenant's usage, and deleted another's checkpoint.

**Cause.** Format version 3 ignores prefixes and subjects. Only the gateway waited for version 4.

**Fix.** On an executor, a call with a token is `unavailable` until version 4, unless it only reads or ends one of its own mounts.

**Cost.** If an executor starts while storage is down, such a call fails after 5 s, whatever its timeout.

**Test.** `TestTokensWaitForVersion4`.
