# An unknown outcome was called retryable, and a repeat denied a pending request

**Found by** an independent tester (a model).

**Symptom.** Exit 76 came with `"retryable": true`, so a generic retry applied a run twice. A repeat that timed out behind the first call exited 75, and the request was then applied.

**Cause.** The clients shared the predicate of the internal retries, which reuse a request ID. A mount published its pending commit only when the call ended.

**Fix.** `retryable` is true only for exit 75. A commit that times out behind another one, or behind an unreported result, exits 76.

**Cost.** Programs that repeated a commit because of `retryable` must now test for `outcome_unknown`.

**Test.** `TestExitCodes`, `TestRepeatDoesNotDenyTheCommitThatItWaitsFor` and `test_unknown_outcome_is_not_retryable`.
