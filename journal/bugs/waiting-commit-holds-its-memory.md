# A commit held its memory budget while it waited for a reservation

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** With `GOMEMLIMIT=358MiB`, as in a container of 512 MiB, a `commit --merge` of 32,000 files waits for the reservation of a rerun, which can last 15 minutes.
- **Symptom:** A commit of 100 files to another workspace of the namespace, on that executor, exits 75 at its timeout. It otherwise takes 0.1 s. This breaks X44, and loses nothing.
- **Cause:** It is a regression of [the memory budgets](some-calls-have-no-memory-budget.md). A commit releases the charge of `waitForMemory` only when it returns. Commits of up to 64 changes are not charged, and do not wait.
  The same held for a large merge's turn, and for a commit without a merge that the leader holds back.
- **Fix:** After 1 s of such a wait, the commit releases its charge and its turn, and drops the contents that it had read for the merge. Afterwards it is charged again without waiting, which delays only later commits.
  It does wait for a new turn, whose holders are all running by then.
- **Cost:** A large merge that waited for over 1 s reads its own files again under the reservation. A waiting commit's list of changes is not counted.
- **Not covered:** A call without a mount retains its manifest, and that charge, during the wait. Other calls on large workspaces can then be `busy` after 30 s.
- **Tests:** `TestCommitBehindAReservationDelaysNoOtherWorkspace`, `TestReleasedMergeHoldsNoMemory` and `TestOverdraftDoesNotWaitAndDelaysLaterCallers`.
