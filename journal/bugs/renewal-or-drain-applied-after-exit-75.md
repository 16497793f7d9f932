# `renew --ttl` and `drain` were applied after exit 75

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Both exited 75 on a paused executor, which applied them when it continued (C5).
- **Cause:** The clients treated them as queries.
- **Fix:** Without a reply they are `outcome_unknown`. `drain --wait` stays `busy`, which for it has always meant that the drain goes on.
- **Cost:** None.
- **Test:** `TestUnansweredRenewalOrDrainHasAnUnknownOutcome` in `test/writeback`, and `test_unanswered_renewal_or_drain_has_an_unknown_outcome`.
