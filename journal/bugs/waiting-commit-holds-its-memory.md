# A commit holds its memory budget while it waits for a reservation

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** With `GOMEMLIMIT=358MiB`, as in a container of 512 MiB, a `commit --merge` of 32,000 files waits for the reservation of a rerun, which can last 15 minutes.
- **Symptom:** A commit of 100 files to another workspace of the namespace, on that executor, exits 75 at its timeout. It otherwise takes 0.1 s. This breaks X44, and loses nothing.
- **Cause:** It is a regression of [the memory budgets](some-calls-have-no-memory-budget.md). A commit releases the charge of `waitForMemory` only when it returns. Commits of up to 64 changes are not charged, and do not wait.
- **Proposed fix:** Release the charge before waiting for a reservation. The commit must not wait for it again under the reservation, because other holders of the budget may be waiting for that.
- **Test:** None. The symptom is a wait, which a test with real processes cannot tell from a stall.
