# Verdicts on the first release's recorded faults and caveats

The journal and the documents of commit 1e12859 recorded the faults and caveats below. A model gave each a verdict from the current documents,
the files in [bugs/](bugs/) and the tests. Nothing was reproduced for this page. The caveats have their IDs from [promises.md](promises.md#stated-exceptions).

| verdict | meaning |
| --- | --- |
| fixed | The documents no longer state it, and the named test is in the suite. |
| open | It still holds, wholly or in the named part. |
| outside | It is beyond the fault model, or cannot be fixed, for the given reason. |
| by design | It is a chosen behavior or scope, and gives no wrong result. |
| not examined | There is no evidence either way. |

## Losses and wrong answers

| record | caveat | verdict |
| --- | --- | --- |
| Silent corruption of the cache is served, and can be committed. | E16, E57 | Fixed for edits: `TestEditNeverCommitsCorruptBaseBytes`, `TestScrubFindsCorruption`. **Open:** a running overlay mount reads it until the scrub, and can copy it to another file. |
| An outside write to the tail segment can go unnoticed for a minute. | | Not examined. |
| A write through a mapping is missed on tmpfs. | E21 | Fixed: `TestMappedWritesInMemoryFileSystems`, `TestMappedWritesToACopyOnOverlayfs`. |
| A caller that cannot see its mount works in its own directory. | | Fixed for an executor in its own PID namespace: `TestExecutorInItsOwnPIDNamespace`. A caller that lacks both the target and its parent: not examined. |
| Five runs on several machines reported stale mounts. | E54 | Not reproduced on one clock in 86,613 mounts ([overload.md](overload.md)). The counts of 182 and 1,738 remain unexplained. |
| A running overlay mount reads an overwritten cache file. | E15 | **Open.** Its commit is refused, and new mounts are right: `TestRepairedSegmentIsNotShared`. |
| An executor with an older disk applies an append twice. | | Fixed: `TestForgottenCommitRefusesTheMount`, `TestForgottenCheckpointOrCommitIsMergedOnce`. |
| The first version's mounts over loop devices show other bytes. | E18 | Not examined. It concerns mounts from before 1e12859. |
| A commit just after its timeout is reported twice. | E35 | Fixed: `TestCommitNearItsTimeout`. |
| More than `f` nodes lose data. | E5, E7 | Outside: every copy of a commit can then be gone. |
| `declare-lost` and a restore lose commits and reuse numbers. | E9, E45 | Outside: the operator accepts the loss of a majority. Earlier mounts are refused: `TestMountFromBeforeAnOverrideCannotOverwriteACommit`, `TestRestoredMountIsRefusedBeforeTheFirstTick`. |
| `commit --to-fork` can share a pack that storage has lost. | | Not examined. It needs a loss beyond the fault model first. |
| A read-only mapping misses later writes; a copy-up sets the time. | E27 | **Open:** [stale-mapping-after-copy-up.md](bugs/stale-mapping-after-copy-up.md). |
| `locate` lists stopped executors and deleted workspaces. | E44 | By design: it is a hint for placement. |
| `verify` checks one replica's metadata, and skips deleted workspaces. | E14 | State checks compare the replicas: `TestDivergedNodeReportsItAndRecoversByTheDocumentedSteps`. **Open** for deleted workspaces, whose shards only the scrubber reads. |

## Crashes and hangs

| record | caveat | verdict |
| --- | --- | --- |
| A node exits if an fsync reports a full disk. | E10 | Outside: the kernel may have dropped the pages, so the fsync cannot be repeated. `TestDiskFailureStopsTheNode` restarts such a node. |
| A majority with full disks and used reserves answers nothing. | E11 | **Open.** Before that point there is a way out: `TestCollectionFreesFullDisksWhosePacksAreHalfLive`, `TestNodesJoinAFullClusterAndTakeTheirShare`. |
| A run that fills the executor's disk blocks its own `unmount`. | E61 | Fixed for mounts with a size limit: `TestOneRunCannotFillTheDisk`. **Open** without one, and [if another program fills the disk](bugs/full-disk-loses-writes-of-a-volume.md). |
| An interrupted fork keeps its source busy for 15 minutes. | | Fixed: `TestInterruptedForkReleasesItsSource`. |
| After a majority was down, every voter must start. | E3, E8 | Outside: [recovery.md](recovery.md#why-a-majority-is-not-enough-after-a-full-stop) has the proof. |
| A pending commit blocks its mount while storage is away. | E38 | Outside: only storage knows the result. It ends once storage answers: `TestPendingCommitEndsOnFullDisks`, `TestOversizedCommitDoesNotStayPending`. |
| Nodes took 27 s to become ready; one unmount took 90 s. | | Not examined. |
| Under overload, runs give up and unmounts fail. | E40 | **Open;** not measured again. Unbounded reservations are fixed: [reservations-block-other-writers.md](bugs/reservations-block-other-writers.md). |
| Many executors on one file system pile up threads in syncs. | E30 | Not examined. An unmount now syncs only its own volume, if it has one. |
| Memory grows slowly. | E55 | Not examined: the soak test was not repeated. |
| Memory grows with the workspace, and ignores cgroup limits. | | Fixed for the limit: `TestExecutorStaysWithinItsMemoryLimit`. **Open:** the largest workspace still takes 2.7 GB. |
| An executor that missed the replacement of all nodes needs `members.json`. | E13 | Outside: it knows no address that answers. |
| A thread that waits on its own FUSE server cannot be killed. | | The server is now a separate process. Whether a path remains was not examined. |
| Four failures were seen once each, without a cause. | | Not examined. |

## Other promises

| record | caveat | verdict |
| --- | --- | --- |
| A copy cannot commit after a power loss within 3 s of its mount. | E22 | **Open.** It is refused, and keeps its files: `TestCopyThatNeverReachedItsDiskCannotCommit`. |
| A mount with a damaged base commits nothing. | E15, E17 | By design: the run may have read wrong bytes. |
| A lazy mount is lost when its executor restarts, and fails reads after 20 s. | E19, E20, E58 | Fixed: `TestReadsWaitThroughRestartsAndOutages`. **Open** if the device server is killed; that mount cannot commit. |
| `attempts` exceeds 2. | | **Open** after a change of leader. The commits succeed: `TestQueuedCommitsSurviveTwoChangesOfLeader`. |
| A commit is `busy` on a file that a forking supervisor has closed. | | Not examined. |
| A mount past a limit refuses `status`, `rebase` and `unmount`. | | **Open.** |
| `O_DIRECT`, `O_TMPFILE` and long moves fail on overlay. | E26, E28 | Outside: they are limits of the kernel, and fail with an error. |
| XFS stores no link target of 1,024 bytes. | E29 | Outside: a limit of that file system. |
| A `--read-only` copy accepts writes; an executor without root cannot see other users. | E23, E24 | Fixed with privilege: `TestReadOnlyCopyStaysReadOnly`. **Open** without it. |
| `unmount` after `--to-fork` needs `--discard`; a rebase after collection needs a choice. | | Not examined. |
| Other traffic on a saturated link causes elections. | | **Open:** a node paces only its own transfers. |
| The cache exceeds its size for a second. | | Not examined. |
| Cold mounts without peers failed as `busy` on slow links. | | Not examined. |

## Security

| record | caveat | verdict |
| --- | --- | --- |
| Any executor reaches every workspace, and only a new CA revokes it. | E48, E52 | Revocation is fixed: `TestRevokedExecutorLosesItsAccessAndItsPins`. The reach is by design: the supervisor controls access. |
| Copies are not `nosuid,nodev`. | E23 | **Open.** |
| Profiles are open on the metrics port; backups are not encrypted. | E50, E51 | Profiles are fixed: `TestProfilesNeedTheirFlag`. The rest is by design. |
| An executor with capabilities would open a caller's paths with its own rights. | | Not examined. |
| A workspace's file can imitate a host disk without the packaged udev rule. | | Not examined. |

## The remaining caveats

| caveats | verdict |
| --- | --- |
| E1, E2, E4, E6 | Outside: snapshot isolation, a majority, unsaved work on a lost disk, and nodes that lie. |
| E12, E25, E32, E33, E34, E36, E37, E39, E41, E42, E46, E47, E53, E60, E62 | By design. |
| E31 | Times are saved now: `TestModificationTimes`. The rest is by design, and hard links and attributes are listed under `skipped`. |
| E43 | An earlier deleted workspace of one name is recoverable now: `TestWorkspaceThatVersion1HidIsRecoverable`. The rest is by design. |
| E49 | Runs are isolated now: `TestRunOfASupervisorIsIsolated`. **Open:** a run can race with a new mount or socket of its own user. |
| E56, E64 | Not examined: those sizes and Kubernetes have not run. |
| E59 | The power loss is fixed: `TestPowerLossDuringALiveRebaseLeavesOneGeneration`. Processes outside the cgroup are by design. |
| E63 | **Open:** [stale-outputs-look-current.md](bugs/stale-outputs-look-current.md). |

## Loosened tests

| what a test accepts | verdict |
| --- | --- |
| After damage to an executor, the workload accepts every failed or wrong read of its open mounts, also of copies. | **Open.** Accepted commits are still checked. |
| Any `EIO` of a lazy mount passes. | Strict again: only after the device server was killed. `ENOSPC` and `EXDEV` still pass if the disk was ever full during the mount. |
| The model may accept a refusal of equal changes, and a rebase with an unknown outcome ends its session unchecked. | **Open.** It accepts no wrong commit by that. |
| CI limits its parallel packages; the fan-out test has a long peer timeout; some default workloads shrank; the soak test has favourable settings. | **Open.** None accepts a wrong result. |
| The quorum test accepts exit 76 for a mount with `--timeout`; `TestCaptureIsAtomic` repeats `busy`. | Not examined. |
| The external promise harness accepts a commit reported twice, and the busy source of a fork. | Both bugs are fixed, with the tests above. The harness was not examined. |
| The state machine's fuzz target skips two commands. Three recovery safeguards have no mutation. | **Open.** |
