# Tests that can fail

## Problem

A review found tests that would pass with a bug: a checker that judged no refusal, a seed that left out 11 of 27 kinds of fault, and a default feature that no fault met.

## Gaps of the model

The first longer runs failed on correct behavior, at first in 2 of 7. Release 7 had changed the rules of commits, and the model in `test/history` had not followed. Each gap could fail any run of CI.

| the product | the model | now |
| --- | --- | --- |
| A precondition also follows the links that the run has made. | It followed only the saved links. | It follows both. |
| An unchanged file to which a deleted one [may have moved](move-targets.md) is a dependency. | It called that conflict false. | It allows that conflict. It has no record of renames, so it cannot require it. |
| A rebase conflicts if each side would drop the other's copy of a saved file's content. | It called that conflict false. | It allows that conflict. |
| A precondition covers a link that another commit creates on its way. | It had no such rule. This was found by reading. | It has. |
| A rebase makes incoming files newer than the time that the previous one gave to the journal. | It does not record that file's time, so its upper bound was too low. | It carries the bound over. |

The workload had a gap too. After a `commit --abort` with an unknown outcome, a job sent a plain `commit`, and the checker required the dropped precondition of it.
That failed 3 of 13 runs on a disk, where the abort's sync outlasts a short timeout. The job now repeats its options.

## Repairs

Each planted bug was built with `-overlay`, and run once with seed 1.

| test | repair | planted bug | result |
| --- | --- | --- | --- |
| `TestWritebackErrorOfThePoolBelongsToTheMountsThatWereOpen` | It is the overlay variant that had been lost. | A new mount in the pool does not clear an old error. | The later mount is `base_damaged`. |
| `TestLostWritesAreDetectedAfterAReboot` | It requires that a write was lost, the reboot's message, and that `--accept-torn-files` saves what the mount shows. | No fence after a reboot. An orderly stop lifts the fence. | Both cases fail; the orderly one fails. |
| the losing copy of a checkpoint | It must get `superseded`. | Storage and the executor say `conflict`. | 8 violations in 26 s. |
| refused transactions | Each conflict needs a path that the run depends on, and an unseen generation that changed it. After damage to the cache, a failed read must be one that the executor reports. | Exact tracking counts every match as read. | "neither read nor written". |
| accepted transactions | One with writes must be accepted after the last fault. | Every commit with tracked reads is `busy`. | The wait times out. |
| every kind of fault | The test goes on until each was injected. CI builds the executable with a movable clock. | The executor panics when it loses its device server under load. | It fails at the 25th fault. |
| the catch-up | It is on in `startSuite`, for commits of any size: 11 to 235 times a test. | It dereferences nil. | The executors exit. |
| the simulator's fence | The real `FenceHoldings` runs, and the model expects `base_expired`. | `valid mounts after an override` in `test/mutate`. | `TestOverrideFencesEarlierMounts` fails. |
| `TestBusyNodeDoesNotHideAnOutage` | [See the bug.](bugs/busy-node-hides-an-outage.md) | The previous code. | It fails. |

The checker of refusals found [one bug of the product](bugs/stale-listing-names-an-old-generation.md). The simulator showed that a repeat of an `OpenMount` is refused after a fence, which is intended.

## Why the race stage injects only 16 faults

A killed storage node replays its log from the last flush of its state, which is the whole run's. With every kind of fault and the race detector, on six busy cores, one restart of the cluster took 104 s, against a timeout of 120 s. On still busier cores it took 117 s, and that run reached its limit of 12 minutes.
Without the detector the slowest recovery of 20 runs took 25 s. So the other tagged stage injects every kind, and the race stage keeps its length.

## Runs

The seven tests that call `startSuite` ran with the catch-up, three or four at once on shared cores, and with the nodes' data on a disk. The product and the checker changed between the batches.

| test | passed seeds | failed seeds |
| --- | --- | --- |
| `TestPromisesHoldUnderFaults`, with every kind and clock steps | 40 | 203 and 204 (the abort), 313 (the new checker did not know the root as a conflict's path), 508 (the rebase's copies) |
| `TestPromisesHoldBesideSlowExecutors` | 37 | 207 (the abort), 312 (the journal's time) |
| each of the other five | 20 | none |

Every failure was the test's, and is fixed above. A seed does not fix the timing, so the fixes of the model have unit tests, and no failed seed was repeated.
Before that table, seven runs of the first version failed on the first two gaps of the model and on the stale listing.
In memory, 18 more seeds of the first test passed. Four runs failed there when their file system of 10 GB was full: a run needs up to 1.7 GB.
With the race detector, four of the tests passed two seeds each. A run without faults of 9,900 commits and 2,700 rebases of long sessions found no further gap, but it also missed that of seed 508.
