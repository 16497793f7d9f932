# A dead voter stopped a node whose identity directory was read-only

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** Three nodes started with a warning. A minute after one died, the leader demoted it, failed to save the membership, and exited.

**Cause.** The start tolerated the failed write that a later change of the membership cannot.

**Fix.** The node refuses to start, unless the disk is merely full.

**Cost.** Such a node no longer starts.

**Test.** `TestNodeDoesNotStartWithoutAWritableIdentity`.
