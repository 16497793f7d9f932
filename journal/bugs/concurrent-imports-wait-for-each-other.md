# Concurrent imports of archives waited for each other's memory

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** With `GOMEMLIMIT=358MiB`, four `create --from-tar` of 70,000 entries each run at once.
- **Symptom:** All stall for 30 s, and then one exits 75. In sequence each takes 2 s. Nothing is lost.
- **Cause:** It is a regression of [the memory budgets](some-calls-have-no-memory-budget.md), without which all four succeeded in 7 s. `archiveCharge.growTo` waits for more memory while it holds a part of the budget.
  Only the timeout ends that deadlock.
- **Fix:** An import that cannot grow also waits for a second budget, from which it takes all that it may still need. So that budget's holders never wait.
  Letting the oldest charge grow was rejected on paper: a slow upload would be the oldest for hours, and the others would deadlock behind it.
- **Cost:** Imports can take twice the budget.
- **Test:** `TestGrowingArchivesDoNotDeadlockBesideAStalledOne`.
