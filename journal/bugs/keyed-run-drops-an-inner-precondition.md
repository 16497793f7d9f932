# A run saves its command's interrupted commit without that commit's preconditions

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** In a storage outage, the command of `run --request-id job` calls `timeout 1 snapws commit . --require-unchanged input --request-id step-1`, and exits 0 later. Another commit has changed `input`. The run exits 0, and saves the stale output (X8).
- **Cause:** `commitOwnWork` acknowledges the refusal that guards the open request, and repeats at once. The fix that added this repeat caused the bug.
- **Fix:** The run repeats its commit only if the open request has no preconditions and an unused key. Otherwise it exits 75, and keeps its mount. The cost is one read of storage in that case, not measured.
- **Test:** `TestRunKeepsThePreconditionsOfAnInterruptedCommit` in `test/writeback`.
