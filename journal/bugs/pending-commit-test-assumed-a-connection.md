# A test assumed that a commit reaches a paused storage node

- **Found by** CI, once.
- **Symptom.** `TestTornFileIsComparedWithThePendingCommit` waited two minutes for a pending commit. Each attempt was `unavailable`.
- **Cause** (inferred from the log). The executor had no free connection, and a paused node completes no handshake. The answer was right: nothing had been sent.
- **Fix.** After that answer, the test's set-up lets the executor connect, and pauses the node again. Its assertions are unchanged. Restarting the node before the pause forces this case.
- **Cost.** None.
