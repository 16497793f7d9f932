# The test of a pending commit's log assumed an idle connection

- **Found by** a model that repeated the test on four loaded cores.
- **Symptom.** In 5 of 100 runs, `TestLogLacksAPendingCommitThatIsAppliedLater` waited two minutes for `outcome_unknown`. Each commit was `unavailable`.
- **Cause.** The executor had no idle connection, and a paused node completes no handshake. The answer was right: nothing had been sent. Restarting the node before the pause forces this case.
- **Fix.** After that answer, the set-up lets the executor connect, and pauses the node again. The assertions are unchanged.
- **Cost.** None.
