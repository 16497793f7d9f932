# A rerun repeats a commit that its command made

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a lead that was then reproduced.
- **Symptom:** Under `--retries 1`, a command appends to a ledger and commits it. The run's last commit conflicts on another file, and the rerun appends the line again.
- **Cause:** A rerun executes the whole command on the head, which has the first execution's inner commit. Only a request ID makes that commit a replay.
- **Fix:** A mount stores its last commit that saved content without a request ID, also across a rebase, and its conflicts name that generation. The Go and Python runs then start no rerun, and keep the mount.
  Deriving an ID for each inner commit was rejected: the second execution may commit other work, which a replay would drop.
- **Cost:** Such a run exits 3, also if its inner commits would have done no harm twice.
- **Not covered:** An executor or client of release 6d97976, and a commit that the command makes outside its mount.
- **Test:** `TestNoRerunRepeatsACommitOfItsWork` in `test/writeback`, and `test_no_rerun_repeats_a_commit_of_its_work`.
