# A failed `run` dropped the result of its command's commit

- **Found by** an independent tester (a model).
- **Symptom.** `CMD` ran `commit`, which exited 76 and was applied, and then failed. `run` removed the mount and said that nothing was committed.
- **Cause.** The Go client's last unmount did not set `unless_unreported`, as Python's does.
- **Fix.** A failed run keeps such a mount as `kept_path`, where the repeated commit gets its result. The message speaks only of the run's own commit.
- **Cost.** The caller must remove that mount. `DiscardOnFailure` still discards it.
- **Test.** `TestFailedRunKeepsTheUnreportedCommitOfItsWork`.
