# Whole runs of CI during the fixes of release 7

A test that failed once is a bug, so each failure has its cause here. The runs had 32 cores, of which other work shared eight.

| commit | failure | cause | fix |
| --- | --- | --- | --- |
| 9744961 | `TestForkConflictsWithItsSkippedCheckout` | An expected failure, whose setup the new rule for fork merges refuses. | `TestMergesFollowThePrivateCheckoutRule` asserts the refusal. |
| 9744961 | `TestRepeatDoesNotReportALostOutcome` | The fix for a deleted fork that blocked its mount also dropped the outcome for a repeat of that commit. | The repeat keeps it. |
| 9744961 | `test_resumed_run_does_not_take_an_earlier_answer_for_its_own` | A plain commit after an unacknowledged fork now exits 1 once, and Python's `run` raised there. | It repeats the commit. |
| b70cf75 | `TestRandomHistoriesMatchTheModel`, `TestRandomForkFamiliesMatchTheModel` | The model lacked the new rule that [aborts an idle stage](bugs/abandoned-stage-drops-outputs-of-later-commits.md). These tests need the tag, and had not been run with the change. | The model has the rule, with its own clock. |
| ac06d57 | `TestReadsSurviveKillsOfAnyOneProcess` | [A killed thread took a request](bugs/open-fails-after-a-kill-of-the-device-server.md), which the kernel then failed. | FUSE messages pass through pipes. |
| cc0ea3f | `TestRemovedStorageNodeIsRevoked` | [A relay refused the node that had removed itself.](bugs/node-that-removes-itself-is-refused.md) | Every route answers it. |
| d008a43 | `TestLostWritesAreDetectedAfterAReboot` | A script outside CI sent `SIGTERM` to a stored process ID, which a storage node had been given since. The run took 1,633 s. | None in the repository. |
| 5a9b030 | `TestSignalEndsALazyRunWhileItsExecutorIsPaused`, in both tagged stages | [A killed executor waited for a readahead](bugs/killed-executor-waits-for-its-readahead.md), in the clean-up. The run took 1,215 s. | The clean-up kills the device server first. The bug is open, and a `Kill` or `Wipe` within a test can still meet it. |
| 0b6d199 | `TestFailedWritebackOfThePoolIsNeverCommitted` | A stall put its commit [between a failed write of Btrfs and its abort](bugs/unreadable-pool-was-an-internal-error.md). The run took 1,568 s. | A scan that gets `EIO` looks for lost writes. |
| 0b6d199 | the builds of two packages | A script outside CI deleted entries of Go's build cache that were in use. | None in the repository. |
| 348ccb5 | `TestPromisesHoldWhileTheClusterGrowsAndShrinks` | The workload abandoned the repeat of a commit with `--require-head` after exit 76. As documented, the next commit inherited that precondition, which the checker did not know. | The workload resolves that repeat like any commit. |
| 348ccb5 | the builds of most packages | The same script again. | It was stopped. |

The failed tests from ac06d57 on were intermittent.

## Finding intermittent failures before CI does

Repeating a test finds little, so two tools amplified what an overloaded machine does. Both ran without the race detector, on four to eight busy cores.

- **Pauses:** a freezer cgroup stops one process of each test cluster at a time, the leader most often, for 0.02 to 3.2 s. The first pauses fall in the start, so the first leader can vary.
- **Delays:** a Go runtime, patched with `-overlay`, puts a goroutine to sleep for up to 0.02 to 0.8 s before a lock, a channel operation or I/O. The probability falls with the number of calls from that stack, so rare code gets most delays.

| test | shortest stall | cause | fix |
| --- | --- | --- | --- |
| `TestAbandonedCommandsShareOneConnection`, `TestConcurrentCommandsReachAServerWithoutHTTP2` | one round trip | The stalled handler returned when its client left. Its implicit 200 arrived between the client's TLS alert and its close. | It aborts, as does that of the conformance test of timeouts. With delays, 6 of 120 runs failed before, and none after. |
| `TestWaitingRunsBlockNoOtherMount` | one disk read | `truncate` waited for a page of its own executable, which counted as a blocked copy-up. The test then renamed the directory of its file. | It waits for `ovl_copy_up` in the stack. |
| `TestLackOfDescriptorsIsNoDamage`, and three tests with its fixture | 10 ms | The sync timer raised the sequence number after the expected rows had been read. | The fixture ends that timer first. |
| `TestConcurrentCallsShareTheFirstConnection`, `TestCallReplacesAConnectionThatEndsBeforeItsFirstWrite` | 50 ms | net/http does not pool a connection whose writing goroutine is that late. | The first counts such connections, and the second waits for a pooled one. |
| `TestStripedUploadUsesEveryNode` | a hedge delay | A node that had lost a hedged read was a suspect, and got no stripe (inferred from the code). | The upload precedes every read. |
| `TestStalledServerReceivesOneDial` | 100 ms | The first request expired before its dial, and the test waited for the connection without end. | It is cancelled once the dial has arrived. With delays, 27 of 100 runs hung before, and none after. |
| `TestCollectionFreesFullDisksWhosePacksAreHalfLive` | an election | [The product: `gc` never ended.](bugs/gc-never-ends-on-full-disks.md) | See there. |
| `TestBackupToS3` | none | Found by reading: the server bound ephemeral ports seconds after the test had released them. | It gets claimed ports. |

What worked, and what did not:

- A pause every 4 s found nothing, because most cluster tests last under a second. Pauses 0.1 s apart repeated the failure of cc0ea3f in 1 of 24 runs. Each test had only about two to ten amplified runs, so a race as rare as that one can remain.
- Pauses of a whole unit test process found nothing: they keep the order of its goroutines.
- Delays in one process for a whole package found one test. A new process for each test found five more in 15,505 runs of 421 tests, because the shared code is then rare again. After the fixes, 11,209 runs of 413 tests, partly others, found none.
- A delay inside the start of the first garbage collection deadlocked the process, which looked like a hung node. That was a bug of the tool.
- The suites with random faults, the simulator, the tests of `internal/storage/state` and the TypeScript tests were not amplified. Of the build without the tag, four packages had one run with delays.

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
