# Reservations blocked other writers without a bound

Found by four independent testers (models). No cost was measured.

| symptom | cause | fix and its cost | test |
| --- | --- | --- | --- |
| A merge or a `restore` that waited for a rerun blocked commits of its other paths | A waiting ticket held its free paths. | Each renewal parks the tickets that wait for that holder, so others wait up to 500 ms. Reruns pass no earlier reservation, or they could starve a parked one. | `TestWaiterOfASlowHolderBlocksNoOtherPath`, `TestQueuedMergeDelaysNoOtherPath`, `TestRandomWritersExcludeEachOtherAndAllFinish` |
| A reservation outlasted its 15 minutes | The next renewal queued it again. | The leader remembers it as released, and the executor stops renewing. | `TestRenewalEndsAtMaxDuration` |
| `restore` never ended beside staged commits | Its reservation did not hold those back. | It does, and it outlasts a refused staged attempt. Staged commits wait for a contended restore. | `TestStagedCommitWaitsOnlyForARestore`, `TestRestoreEndsBesideStagedCommits` |
| Two reservations of deep paths stalled all commits for 10 s, and took 1.4 GB | Each ancestor got a lock. | A reservation omits the paths beyond 8,192 ancestors, which can cost an attempt. Beyond 524,288 claims in all, the answer is `busy`. | `TestClaimsOfDeepPathsAreBounded` |
| A commit from inside a rerun waited for that rerun's reservation | Only the final commit named it. | The mount has it, and it admits each commit and merge of the mount. | `TestRerunCommitsFromInsideItsWork` |
| `--call-timeout` made a rerun start without its reservation | The clients applied it to the wait, and dropped the error. | Only the run's own context bounds the wait, so it also lasts while the executor is paused. | `TestTimeoutOfACallDoesNotEndTheWaitOfARerun`, `test_reservation.py` |
