# After two lost calls, the repeat of an applied commit exits 1

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** `commit -m TEXT` is applied and exits 76. Its repeat exits 76 before the executor stores it. `status` runs, and the mount's parent is renamed. The next repeat is `not_found`.
- **Cause:** The second record opens a request beside the outcome, so `reportOutcome` does not report that (C3).
- **Why no fix:** The second call may also be a new commit of later changes, and a mount that is not in place cannot show whether it has any. Reporting the outcome would then be a false success. The error names the applied generation.
- **Test:** `TestSecondLostCallHidesAnAppliedCommit` in `test/writeback`, as an expected failure.
