# Concurrent imports of archives wait for each other's memory

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** With `GOMEMLIMIT=358MiB`, four `create --from-tar` of 70,000 entries each run at once.
- **Symptom:** All stall for 30 s, and then one exits 75. In sequence each takes 2 s. Nothing is lost.
- **Cause:** It is a regression of [the memory budgets](some-calls-have-no-memory-budget.md), without which all four succeeded in 7 s. `archiveCharge.growTo` waits for more memory while it holds a part of the budget.
  Only the timeout ends that deadlock.
- **Proposed fix:** Let the oldest charge grow without waiting. The imports can then take twice the budget.
- **Test:** `TestConcurrentArchiveChargesDeadlock` in `internal/executor/workspaceapi`, an expected failure.
