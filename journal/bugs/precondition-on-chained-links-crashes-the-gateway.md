# A precondition on chained links ended the gateway

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** With 400,000 directories that each link to the next, `--require-unchanged` of the first overflowed the stack of the gateway or the executor.
- **Cause:** The resolution recursed once for each link.
- **Fix:** Links go into a work list. Names, link targets and matches count against the limit of steps. That request is now `limit_exceeded` after 3 s.
- **Cost:** None.
- **Tests:** `TestChainOfLinksTakesNoStack`, `TestResolutionChargesItsWork`.
