# One busy node turns an outage into `busy`

- **Status:** fixed.
- **Found by:** a tester, which is a model, in a review of the tests that disable hedging.
- **Symptom:** An upload that lacked a majority gave `busy` in place of `unavailable`. A large one then retried for longer, because a busy node counts as no outage.
- **Cause:** Any `busy` decided the code of a hedged request. The one healthy node gave it while it still wrote the shard of a cancelled attempt.
- **Fix:** The code is `unavailable` if the other nodes are too few for the request.
- **Test:** `TestBusyNodeDoesNotHideAnOutage`.
