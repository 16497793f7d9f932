# A run saves its command's interrupted commit without that commit's preconditions

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** In a storage outage, the command of `run --request-id job` calls `timeout 1 snapws commit . --require-unchanged input --request-id step-1`, and exits 0 later. Another commit has changed `input`. The run exits 0, and saves the stale output (X8).
- **Cause:** `commitOwnWork` acknowledges the refusal that guards the open request, and repeats at once. The fix that added this repeat caused the bug.
- **Suggested fix:** Repeat only if the open request has no preconditions, or carry them into the repeat.
- **Test:** None. The interruption must fall between the request's storing and its arrival at storage.
