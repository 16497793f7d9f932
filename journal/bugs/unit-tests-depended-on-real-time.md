# Three unit tests depended on real time

- **Found by** a model, which paused the test processes for up to 1.1 s at random times.
- **Symptom.** `TestOnDemandReadsOvertakeTheDownloadAndReadAhead` failed in 3 of 46 such runs, and `TestExecutorDeadlinePrecedesCallers` in 1 of 420.
- **Cause.** The tests were wrong. A read that has waited 500 ms for a batch rightly requests its chunk again, and the first test counted those bytes. `TestScanFetchesEachChunkOnceInFewRequests` counts them too. The second test added the request's transit time to the executor's deadline.
- **Fix.** The two tests of `fetch` run on the clock of `synctest`. The client's test checks the timeout that the executor has left, and requires the whole margin of 1 s. The product is unchanged.
- **Cost.** None.
