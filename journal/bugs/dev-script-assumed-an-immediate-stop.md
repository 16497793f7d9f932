# A script assumed that SIGSTOP takes effect at once

- **Found by** a model that read the tests that pause a node. No failure was observed.
- **Cause.** `dev.txtar` sent SIGSTOP to the executor, and expected that the next commit gets no reply. Until one thread handles the signal, the others go on serving.
- **Fix.** The script waits until every thread has stopped, as `testcluster.Node.Pause` does. Its assertions are unchanged.
- **Cost.** None.
