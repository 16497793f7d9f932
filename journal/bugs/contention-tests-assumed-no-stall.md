# Four tests of contention assumed that nothing stalls

- **Status:** the tests are replaced. The product was right.
- **Found by:** an independent tester (a model), with random pauses of the nodes. No unmodified run had failed.
- **Symptom:** `TestAppendingWritersNeedTwoAttempts` saw a third attempt in 1 of 14 runs with pauses of up to 1 s. `TestRerunsOfACounterAreSerialized` had a conflict in 2 of 5 runs with pauses of up to 3 s.
- **Cause:** An election clears the queue of reservations, and a reservation ends 2 s after its last renewal. Each costs a further attempt, as documented. The tests allowed none, on a shared cluster with three storage nodes.
- **Fix:** The test of appends, `TestStagedCommitAndRestoreSucceedUnderContention` and `TestConcurrentRunsOfToolsAllCommit` have their own cluster with one storage node, and still allow two attempts.
  The test of reruns has its own cluster with three, and its executions beyond two each may not exceed `snapws_reservation_timeouts_total`.
  That bound alone would pass an executor that never renews, so the long rerun also waits for five renewals in storage.
- **Rejected:** A first version gave all four tests one storage node and that allowance. An independent reviewer (a model) found it weaker than needed, because the product then supplies its own bound.
