# `base_expired` used up a request key

**Found by** three independent testers (models).

**Symptom.** After a keyed commit failed with `base_expired`, the same commit after a rebase, and a rerun on a new mount, got that error for the whole retention.

**Cause.** `isFinalForKey` recorded every refusal that is not retryable, including those that describe one mount and not the request.

**Fix.** Since format version 2, a conflict is the only refusal of a commit that is recorded under its key.

**Cost.** None. Version 1 keeps the old rule, because replicas of both builds must agree.

**Test.** "base_expired does not use up a request key" in `internal/storage/state/testdata/scripts/requests.txt`.
