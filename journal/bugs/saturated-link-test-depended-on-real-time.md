# The test of a saturated link failed on overloaded cores

- **Found by** a model, which repeated the test with the race detector on overloaded cores.
- **Symptom.** `TestSaturatedLinkCausesFewDuplicateBytes` counted too many bytes in 3 of 20 runs, although it took the best of three reads.
- **Cause.** The test was wrong. A stall of its process looks like a silent node, which the client rightly hedges.
- **Fix.** The client and the link run on the clock of `synctest`, which stops while a node serves a request. One read must meet the same bound. The test fails if every slow node counts as silent. The product is unchanged.
- **Cost.** None.
