# Whole runs of CI during the fixes of release 7

A test that failed once is a bug, so each failure has its cause here. The runs had 32 cores, of which other work shared eight.

| commit | failure | cause | fix |
| --- | --- | --- | --- |
| 9744961 | `TestForkConflictsWithItsSkippedCheckout` | An expected failure, whose setup the new rule for fork merges refuses. | `TestMergesFollowThePrivateCheckoutRule` asserts the refusal. |
| 9744961 | `TestRepeatDoesNotReportALostOutcome` | The fix for a deleted fork that blocked its mount also dropped the outcome for a repeat of that commit. | The repeat keeps it. |
| 9744961 | `test_resumed_run_does_not_take_an_earlier_answer_for_its_own` | A plain commit after an unacknowledged fork now exits 1 once, and Python's `run` raised there. | It repeats the commit. |
| b70cf75 | `TestRandomHistoriesMatchTheModel`, `TestRandomForkFamiliesMatchTheModel` | The model lacked the new rule that [aborts an idle stage](bugs/abandoned-stage-drops-outputs-of-later-commits.md). These tests need the tag, and had not been run with the change. | The model has the rule, with its own clock. |
| ac06d57 | `TestReadsSurviveKillsOfAnyOneProcess` | [Unknown.](bugs/open-fails-after-a-kill-of-the-device-server.md) | None. |

Only the last is intermittent.

## Load

| `-parallel` of the tagged stages | highest load average | whole run |
| --- | --- | --- |
| half of the cores | 382 | 1,478 s |
| a third | 267 | 1,201 s |

Both include the other work, so they are no clean comparison. The processors were the limit: about 90% busy, a third of that in the kernel.

## A slowdown that no test showed

Tests assert work and not time, and a loaded machine hides a factor of two. Three alternating runs of `warmload` on an idle one found that a fix had raised the p99 of a warm run from 26 to 28 ms to 62 to 101 ms,
and lowered 12 concurrent runs from 316 to 359 a second to 168 to 213. The first guess was a sync of the pool. The cause was that each mount's image was written back at once, to learn of a failed write.
That now happens after 25 s, when most mounts have ended, and [the figures](../docs/performance.md#the-cost-of-release-7) are those of the previous release again.
