# A rerun repeats a commit that its command made

- **Status:** open. No fix has been tried.
- **Found by:** an independent tester (a model), as a lead that was then reproduced.
- **Symptom:** Under `--retries 1`, a command appends to a ledger and commits it. The run's last commit conflicts on another file, and the rerun appends the line again.
- **Cause:** A rerun executes the whole command on the head, which has the first execution's inner commit. Only a request ID makes that commit a replay.
- **Fix to try:** Start no rerun after an execution that has saved a commit without a request ID.
- **Test:** `TestRerunRepeatsACommitOfItsCommand` in `test/knownbugs`, as an expected failure.
