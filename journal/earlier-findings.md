# Verdicts on the first release's recorded faults and caveats

The journal and the documents of commit 1e12859 recorded the faults and caveats below, and a model gave each a verdict. The caveats have their IDs from
[promises.md](promises.md#stated-exceptions). Where a row describes an attempt, that ran on real processes, on one 32-core machine with a load average of 100 to 200.

| verdict | meaning |
| --- | --- |
| fixed | The named test is in the suite. |
| not reproduced | The described attempt did not show it. |
| outside | It is beyond the fault model or the promises, or cannot be fixed, for the given reason. |
| open | It still holds, wholly or in the named part. A broken promise is in [known-bugs.md](known-bugs.md). |

## Losses and wrong answers

| record | caveat | verdict |
| --- | --- | --- |
| Silent corruption of the cache is served, and can be committed. | E16, E57 | Fixed for edits: `TestEditNeverCommitsCorruptBaseBytes`, `TestScrubFindsCorruption`. **Open:** [a running overlay mount reads it](bugs/running-mount-reads-a-damaged-cache.md) until the scrub, and can copy it to another file. |
| An outside write to the tail segment can go unnoticed for a minute. | | Reproduced: a new mount showed a byte that was overwritten right after an append. [Fixed](bugs/append-hides-a-change-of-the-tail.md): `TestChangeThatAnAppendHidReachesNoNewPin`. |
| A write through a mapping is missed on tmpfs. | E21 | Fixed: `TestMappedWritesInMemoryFileSystems`, `TestMappedWritesToACopyOnOverlayfs`. |
| A caller that cannot see its mount works in its own directory. | | Fixed for an executor in its own PID namespace: `TestExecutorInItsOwnPIDNamespace`. Reproduced for a caller that lacks the target and its parent, and creates both later: `commit` said "No changes". That is [fixed](bugs/caller-works-in-its-own-directory.md) too: `TestWorkInACallersOwnDirectoryIsNotReportedAsUnchanged`. |
| Five runs on several machines reported stale mounts. | E54 | Not reproduced on one clock in 86,613 mounts ([overload.md](overload.md)), nor by the fault suite, whose check needs no clock. The counts of 182 and 1,738 remain unexplained. |
| A running overlay mount reads an overwritten cache file. | E15 | **[Open.](bugs/running-mount-reads-a-damaged-cache.md)** Its commit is refused, and new mounts are right: `TestRepairedSegmentIsNotShared`. |
| An executor with an older disk applies an append twice. | | Fixed: `TestForgottenCommitRefusesTheMount`, `TestForgottenCheckpointOrCommitIsMergedOnce`. |
| The first version's mounts over loop devices show other bytes. | E18 | Fixed for every mount that 1e12859 or a later build makes: `TestNoChunkContinuesAnotherDevicesAddress`. Older mounts are outside: the kernel serves their images, and upgrades start from 1e12859. |
| A commit just after its timeout is reported twice. | E35 | Fixed: `TestCommitNearItsTimeout`. **Open** for [a caller that leaves no record](bugs/lost-call-leaves-no-record.md). |
| More than `f` nodes lose data. | E5, E7 | Outside: every copy of a commit can then be gone. |
| `declare-lost` and a restore lose commits and reuse numbers. | E9, E45 | Outside: the operator accepts the loss of a majority. Earlier mounts are refused: `TestMountFromBeforeAnOverrideCannotOverwriteACommit`, `TestRestoredMountIsRefusedBeforeTheFirstTick`. A mount [keeps the files of its lost commit](bugs/lost-commit-was-reported-saved.md): `TestMountKeepsTheFilesOfALostCommit`. **Open** for [a `put` or `watch` without `--generation-id`](bugs/lost-generation-number-is-accepted.md). |
| `commit --to-fork` can share a pack that storage has lost. | | Reproduced, and [fixed](bugs/fork-shares-a-lost-pack.md) for a pack that is known to be lost: `TestCommitToForkUploadsTheContentOfALostPack`. Outside if all its copies vanish unnoticed, which is more than `f` losses. |
| A read-only mapping misses later writes; a copy-up sets the time. | E27 | **[Open.](bugs/stale-mapping-after-copy-up.md)** |
| `locate` lists stopped executors and deleted workspaces. | E44 | Outside: it is a hint for placement, and no node can tell a stopped executor from a slow one sooner. |
| `verify` checks one replica's metadata, and skips deleted workspaces. | E14 | Fixed: state checks compare the replicas (`TestDivergedNodeReportsItAndRecoversByTheDocumentedSteps`), and `verify` [covers deleted workspaces](bugs/verify-skips-deleted-workspaces.md). |

## Crashes and hangs

| record | caveat | verdict |
| --- | --- | --- |
| A node exits if an fsync reports a full disk. | E10 | Outside: the kernel may have dropped the pages, so the fsync cannot be repeated. `TestDiskFailureStopsTheNode` restarts such a node. |
| A majority with full disks and used reserves answers nothing. | E11 | Outside: a majority that cannot write its log can agree on nothing. Before that point there is a way out: `TestCollectionFreesFullDisksWhosePacksAreHalfLive`, `TestNodesJoinAFullClusterAndTakeTheirShare`. |
| A run that fills the executor's disk blocks its own `unmount`. | E61 | Fixed: `TestOneRunCannotFillTheDisk`, `TestExecutorStartsAndUnmountsAfterARunFilledItsDisk`. Not reproduced with a run without a size limit that kept writing through 60 calls and a restart of the executor. **Open** [if another program fills the disk](bugs/full-disk-loses-writes-of-a-volume.md). |
| An interrupted fork keeps its source busy for 15 minutes. | | Fixed: `TestInterruptedForkReleasesItsSource`. |
| After a majority was down, every voter must start. | E3, E8 | Outside: [recovery.md](recovery.md#why-a-majority-is-not-enough-after-a-full-stop) has the proof. |
| A pending commit blocks its mount while storage is away. | E38 | Outside: only storage knows the result. It ends once storage answers: `TestPendingCommitEndsOnFullDisks`, `TestOversizedCommitDoesNotStayPending`. |
| Nodes took 27 s to become ready after a fault. | | Not reproduced: at most 8.4 s in eight runs of the fault suite and the resizing test, two of them under the race detector. |
| One unmount took 90 s. | | Not reproduced: the unmount of 50,000 new files took 0.5 s, while 8 executors and a bulk writer used the same ext4. |
| Under overload, runs give up and unmounts fail. | E40 | Outside: it took 750 runs a second, and [the stated limit](../docs/sizing.md) is 500. It was not measured again. [Unbounded reservations](bugs/reservations-block-other-writers.md) are fixed. |
| Many executors on one file system pile up threads in syncs. | E30 | Not reproduced with 8 executors without size limits beside a bulk writer: 852 unmounts in a minute, none over 2.2 s, and at most 17 threads in one executor. The record had hundreds of executors. |
| Memory grows slowly. | E55 | Not reproduced as a leak. At 12 runs a second, three storage nodes had on average 114 MB after 10 minutes, 162 MB after 30 and 182 MB after 55, which is within their block cache's 224 MiB. Two executors stayed near 80 MB from minute 30 on. Hours of load were not tried. |
| Memory grows with the workspace, and ignores cgroup limits. | | Fixed for the limit: `TestExecutorStaysWithinItsMemoryLimit`. The rest is outside: a manifest is held in memory, and [limits.md](../docs/limits.md) states its cost, 2.7 GB for the largest workspace. |
| An executor that missed the replacement of all nodes needs `members.json`. | E13 | Outside: it knows no address that answers. |
| A thread that waits on its own FUSE server cannot be killed. | | Not reproduced: the server is now a separate process. With storage paused, SIGKILL ended an executor within 1.3 s during a commit, a fork, a rebase, a checkpoint and an import of an incomplete mount. |
| Four commits ended in `internal`. | | Not reproduced in over 300 faults of the fault suite, which fails on any such error. |
| Three of 150 executors did not restart. | | Not reproduced in 40 restarts after SIGKILL, eight at a time, nor by the fault suite. |
| The resizing test failed once. | | Not reproduced in the 194 runs of [fault-suite.md](fault-suite.md#runs), nor in one more under the race detector. |
| An upper directory had no record after a power loss. | | Not reproduced: 16 power losses, each right after an unmount, with and without volumes, left no directory. `TestTombstonesAreDurableAndPruned` covers the suspected cause. |

## Other promises

| record | caveat | verdict |
| --- | --- | --- |
| A copy cannot commit after a power loss within 3 s of its mount. | E22 | [Fixed](bugs/new-copy-cannot-commit-after-a-power-loss.md): `TestNewMountCommitsASyncedFileAfterAPowerLoss`. |
| A mount with a damaged base commits nothing. | E15, E17 | Outside: nothing can tell which of the run's files hold wrong bytes that it read, so the refusal is the only right answer. |
| A lazy mount is lost when its executor restarts, and fails reads after 20 s. | E19, E20, E58 | Fixed: `TestReadsWaitThroughRestartsAndOutages`. A killed device server is outside: the kernel fails its reads, and the mount is refused because the run may have used partial input. |
| `attempts` exceeds 2. | | For merges it is a stated limit, and the commits succeed: `TestQueuedCommitsSurviveTwoChangesOfLeader`. Reproduced for reruns, in 4 of 4 runs. [Fixed.](bugs/leader-change-drops-a-reservation.md) |
| A commit is `busy` on a file that a forking supervisor has closed. | | Not reproduced in 400 commits of a Python supervisor whose three other threads kept calling `subprocess.run`. A child of `os.fork` that keeps the descriptor gives `busy`, which is right: it can still write. |
| A mount past a limit refuses `status`, `rebase` and `unmount`. | | Outside: input past a stated limit is refused, and the mount keeps its changes (L11). |
| `O_DIRECT`, `O_TMPFILE` and long moves fail on overlay. | E26, E28 | Outside: they are limits of the kernel, and fail with an error. |
| XFS stores no link target of 1,024 bytes. | E29 | Outside: a limit of that file system. |
| A `--read-only` copy accepts writes; an executor without root cannot see other users. | E23, E24 | Fixed with privilege: `TestReadOnlyCopyStaysReadOnly`. Without it the first is outside, because a file's owner can always change its mode, and the second is **[open](bugs/unmount-misses-users.md)**. So is [a `chmod` that a capture undoes](bugs/capture-undoes-a-chmod.md). |
| `unmount` after `--to-fork` needs `--discard`. | | Confirmed, and outside: the changes are unsaved in the mount's own workspace, and M21 requires that refusal. |
| A rebase after collection needs a choice. | | Confirmed for a file that the mount had committed; a file of its base merged. Outside: the lease has expired, so nothing keeps the common ancestor (E42). The conflict names that reason. |
| Other traffic on a saturated link causes elections. | | Outside: no node can tell a leader that other traffic silences for 400 ms from a dead one. An election costs only time. |
| The cache exceeds its size for a second. | | Reproduced, and for longer: 20 MB in a cache of 16 MB, for as long as a workspace with a large manifest was mounted. [Fixed](bugs/manifest-exceeds-the-cache-size.md): `TestLargeManifestKeepsTheCacheWithinItsSize`. **Open** for [a recovered mount's manifest](bugs/recovered-manifest-exceeds-the-cache-size.md). |
| Cold mounts without peers failed as `busy` on slow links. | | Reproduced: 42 of 59 simultaneous mounts of 32 MB exited 75, over three links of 50 Mbit/s. [Fixed](bugs/read-gives-up-on-busy-nodes.md): `TestReadWaitsForABusyNode`. All 59 then succeeded, within 406 s. |

## Security

| record | caveat | verdict |
| --- | --- | --- |
| Any executor reaches every workspace, and only a new CA revokes it. | E48, E52 | Revocation is fixed: `TestRevokedExecutorLosesItsAccessAndItsPins`. The reach is outside: executors are trusted, and the supervisor controls access. |
| Copies are not `nosuid,nodev`. | E23 | Outside: a snapshot holds no device, every file belongs to the mount's owner, and only that user can enter its root. So no user gains another's rights. |
| Profiles are open on the metrics port; backups are not encrypted. | E50, E51 | Profiles are fixed: `TestProfilesNeedTheirFlag`. Encryption is outside: it is left to the backup's location. |
| An executor with capabilities would open a caller's paths with its own rights. | | Other users are refused. Reproduced for a caller of the executor's own user, and [fixed](bugs/caller-gets-the-executors-capabilities.md): `TestCallerGetsNoCapabilityOfTheExecutor`. |
| A workspace's file can imitate a host disk without the packaged udev rule. | | Reproduced with `blkid`, on a device that the rule did not match. That is [fixed](bugs/udev-rule-missed-segments.md): `TestUdevRulesCoverEveryLoopDevice`. A host without the rule is outside: both documented installations have it. |

## The remaining caveats

| caveats | verdict |
| --- | --- |
| E1, E2, E4, E6 | Outside: snapshot isolation, a majority, unsaved work on a lost disk, and nodes that lie. |
| E33, E34, E60 | Outside: the caller asks for it, with `--allow-open-files`, a path rule, or writes after a checkpoint. |
| E37, E39, E42, E43 | Outside: a retention or a lease that the operator set has ended. An earlier deleted workspace of one name is recoverable now: `TestWorkspaceThatVersion1HidIsRecoverable`. |
| E12, E25, E41, E46, E47, E53, E62 | Outside: each is a function that the product lacks and does not promise, such as a rollback or the cancellation of a removal. |
| E31, E32 | Times are fixed: `TestModificationTimes`. The rest is outside a snapshot's content. Hard links, attributes and special files are listed under `skipped`. |
| E36 | Outside: that is what a repeated key means, and the result says `replayed`. |
| E49 | Runs are isolated now: `TestRunOfASupervisorIsIsolated`. **[Open](bugs/run-races-with-isolation.md)** for a new mount or socket of the run's own user. |
| E56, E64 | **Open** as gaps in testing, without a known fault: those sizes and Kubernetes have still not run. |
| E59 | The power loss is fixed: `TestPowerLossDuringALiveRebaseLeavesOneGeneration`. Processes outside the cgroup are outside: only the caller can say which belong to the run. |
| E63 | **[Open.](bugs/stale-outputs-look-current.md)** |

## Loosened tests

| what a test accepted | verdict |
| --- | --- |
| After damage to a cache, the workload accepted every failure and wrong read of that executor's open mounts, and skipped their status, rebase, unmount and jobs. | Strict again for copies, and for all calls. **Open:** an overlay's [failed or wrong read](bugs/running-mount-reads-a-damaged-cache.md) passes if `status` reports the damage of that mount. |
| Any `EIO` of a lazy mount passed, and `ENOSPC` or `EXDEV` if the disk had ever been full during the mount. | Strict again: `EIO` only after the device server was killed, and in a copy only `ENOSPC` while the disk is full. An overlay may still give both afterwards, since its volume regains space later. |
| The model allowed either verdict for shared directories, for equal changes in a rebase, and for `--require-head` after a restore. | Strict again: each head has one verdict. `TestCheckAllowsExactlyOneVerdict`. |
| A rebase with an unknown outcome ended its session unchecked. | Strict again: `status` resolves it, and the mount must be wholly at the old or the new generation. |
| CI limits its parallel packages; the fan-out test has a long peer timeout; some default workloads shrank; the soak test has favourable settings. | Unchanged. None accepts a wrong result. |
| The cache's size is the least of three walks. | Unchanged: one walk can count both an evicted workspace and its replacement. |
| The quorum test accepts exit 76 for a mount with `--timeout`. | Unchanged: it does so only if the executor did not reply, as C5 says. It requires 75 without the flag, and that nothing was mounted. |
| `TestCaptureIsAtomic` repeats `busy`. | Unchanged: M15 allows `busy` after 300 ms, and the capture that succeeds must be exact. |
| The external promise harness accepted a commit reported twice, and the busy source of a fork. | Both bugs are fixed, with the tests above. That harness is not in the repository. |
| The state machine's fuzz target skipped two commands. | Strict again: both are applied, and the replicas must agree. Only the check of the tree is omitted after a prune of rows, which apply takes on trust (E6). |
| Three recovery safeguards had no mutation. | Each has [a script and a mutation](recovery.md#the-checks-can-fail). |
