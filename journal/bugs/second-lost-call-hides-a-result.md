# After two lost calls, the repeat of an applied commit exits 1

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** `commit -m TEXT` is applied and exits 76. Its repeat exits 76 before the executor stores it. `status` runs, and the mount's parent is renamed. The next repeat is `not_found`.
- **Cause:** The second record opens a request beside the outcome, so `reportOutcome` does not report that (C3).
- **Suggested fix:** Report the outcome if the open request may be its repeat.
- **Test:** `TestSecondLostCallHidesAnAppliedCommit` in `test/writeback`, as an expected failure.
