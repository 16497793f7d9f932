# A Go call failed although its executor had already restarted

- **Found by** CI, as one failure of `TestCallsReuseAConnectionAndOutliveIt`.
- **Symptom.** The call was `unavailable`, with "http: server closed idle connection". Nothing had been sent.
- **Cause.** `net/http` does not repeat a POST if it notices the end of a pooled connection between selecting it and writing to it.
- **Fix.** The client takes another connection if a pooled one failed before any write.
- **Cost.** None.
- **Test.** `TestCallReplacesAConnectionThatEndsBeforeItsFirstWrite`.
