# Known bugs

Every open bug, worst first, for testers. IDs such as P1 are those of [promises.md](promises.md), whose last section lists the limits that the documents state.
[bugs/](bugs/) also has the fixed bugs, which show where to look for more.

## Open

### [A file that an editor replaced and the run then moved is deleted from the workspace](bugs/moves-under-path-rules-are-missed.md)

- **Trigger:** With one concurrent commit and `build/` regenerable, or with `build/` excluded: `sort r > t; mv t r; mv r build/r`, where the new file keeps at most half of the old content, or `r` is created again (P1, X38).
  Also [`ln r s; sed -i 1d r; mv r build/r`](bugs/replaced-and-restored-moves-were-lost.md), where the link counts as the move. On the overlay backend, also a source and an output with one time in the base
  that are [written in place and exchanged](bugs/edited-file-hid-a-move.md), and the case in [conflicts.md](../docs/conflicts.md#moved-files).
- **Cause:** The result has the same inodes, bytes and times as a build that deletes its input, whose output must be omitted.
- **Why no fix:** It needs a record of each rename, which neither backend has.
- **Test:** `TestReplacedAndMovedFileIsLost` in `test/knownbugs` and `TestAmbiguousMoveIsLost` in `test/writeback`, as expected failures.

### [Unsaved writes are lost, and the mount can only be discarded](bugs/full-disk-loses-writes-of-a-volume.md)

- **Trigger:** Another program fills the executor's disk under an overlay mount that has a size limit, as each has by default. A limit on a higher Btrfs quota group acts the same.
- **Cause:** The volume is an ext4 in a sparse file, which has accepted writes that it cannot store (M8). Nothing wrong is committed.
- **Why no fix:** Every block that ext4 may choose would have to be allocated. An attempt with an allocated window failed `fallocate` and took 50 MiB for an idle mount.
- **Test:** `TestFullDiskLosesAcceptedWritesOfAVolume` in `test/knownbugs`, as an expected failure.

### [A power loss undoes a write that `fdatasync` confirmed](bugs/fdatasync-after-copy-up-is-lost.md)

- **Trigger:** On an overlay, a run overwrites part of a base file for the first time, syncs it with `fdatasync`, `msync` or `O_DSYNC`, and the power fails within about 5 s. The file has its base content, and `commit` reports no error.
- **Cause:** The link that ends a copy-up waits for ext4's next journal commit, and `fdatasync` of an overwrite commits no transaction (M9). A plain overlayfs does the same.
- **Why no fix:** `data=journal` let a torn file be committed. `dirsync` with `fsync=strict` kept the write, but older kernels lack the second option. `dirsync` exceeds the tested bound on a mount's disk use, and made deleting files over 100 times slower.
- **Test:** `TestPowerLossUndoesAnFdatasyncAfterACopyUp` in `test/fault`, as an expected failure.

### [A commit lacks its preconditions, or a kept mount expires, after a call that left no record](bugs/lost-call-leaves-no-record.md)

- **Trigger:** The executor dies before it stores a call, and the caller cannot write the mount's root or uses the Connect API directly. A power loss within seconds can act the same. The next plain `commit` lacks the first one's key and preconditions, a result can be reported twice, and a mount that `run` kept still has its TTL. With any caller, that commit lacks a message of over 1 KiB, as the first error says.
- **Cause:** A client records such a call in an unsynced extended attribute of the mount's root, and has no other channel while the executor is down (C27, CP11).
- **Why no fix:** Refusing the first commit after each crash would fail ordinary runs, and removing every TTL at a restart would leak their mounts. Neither was tried.
- **Test:** `TestCallerWithoutWriteAccessLeavesNoRecord` in `test/writeback`, as expected failures. They cover the precondition and the TTL. `TestPlainCommitLacksALongUnstoredMessage` covers the message, for which the attribute has no room.

### [A commit gets the request ID of an ended Python mount](bugs/block-exit-unmounted-a-successor.md)

- **Trigger:** A Python mount has ended, and another mount has its path. `commit(request_id=...)` on the old object gets no reply. The new mount's next plain commit uses that ID. If the ID was applied, that commit is replayed and saves nothing. The mount keeps its changes.
- **Cause:** The client records an unanswered call at the path, and the record has no mount ID.
- **Why no fix:** The record needs a mount ID that the executor checks. No fix was tried.
- **Test:** `test_lost_reply_leaves_a_request_record_on_a_successor` in `clients/python/tests`, as an expected failure.

### [`put` without `--workspace-id` overwrites a file of a workspace that was created again](bugs/put-into-a-recreated-workspace.md)

- **Trigger:** Between a `cat` and its `put --base-generation N`, the workspace is deleted, and another with a generation N gets its name. `watch --after N` likewise follows the successor. An executor of an earlier release has no such ID.
- **Cause:** The request has only a name and a number (P3, W3).
- **Why no fix:** A caller that has read the successor sends the same request.
- **Test:** `TestPutReplacesAFileOfARecreatedWorkspace` in `test/knownbugs`, as an expected failure.

### [Without `--generation-id`, `put` overwrites a commit, and `watch` skips generations, after storage lost history](bugs/lost-generation-number-is-accepted.md)

- **Trigger:** A caller has read generation N. `declare-lost` or a restore loses it, and a new commit gets that number. `put --base-generation N` and a new `watch --after N` take it for the one that was read, also with `--workspace-id`.
- **Cause:** The request has only a workspace ID and a number, and a loss changes neither (P3, W3, W6).
- **Why no fix:** A caller that has read the new generation N sends the same request, and nothing records which numbers were lost.
- **Test:** `TestWatchAndPutAcceptALostGenerationNumber` in `test/backup`, as an expected failure.

### [During an outage, `unmount` deletes the only copy of a lost commit](bugs/unmount-deletes-a-lost-commit-in-an-outage.md)

- **Trigger:** `declare-lost` or a restore loses an overlay mount's commit, and its executor has had no response from the recovered cluster since it started. The commit counts as saved, so `unmount` needs no `--discard`.
- **Cause:** The executor checks for lost commits only after a response has reported a loss, and keeps that fact only in memory (V3).
- **Why no fix:** An executor without a response cannot tell a loss from an ordinary outage. Asking storage each time would refuse every `unmount` of a mount that has committed during any outage. That was not tried.
- **Test:** `TestUnmountDeletesALostCommitBeforeStorageResponds` in `test/backup`, as an expected failure.

### [After an upgrade, `rebase` deletes the only copy of a lost commit's file](bugs/rebase-deletes-a-lost-path-after-an-upgrade.md)

- **Trigger:** Under an earlier release's executor, a mount commits a file, and `rebase --live` then updates it. The executor is upgraded, and `declare-lost` or a restore loses that commit. `rebase` exits 0 with the head's version of the file, or without the file.
- **Cause:** That release's live rebase reset the path's generation, and recorded no `commit_generation`. The path looks like one that only other mounts changed (V3).
- **Why no fix:** The mount's state no longer shows that it committed the path. A conflict on each such path would also cover those that only other mounts changed. That was not tried.
- **Test:** `TestRebaseDeletesALostPathThatAnEarlierReleaseUpdated` in `test/backup`, as an expected failure.

### [After an upgrade, a lost commit from before a rebase counts as saved](bugs/rebased-lost-commit-is-reported-saved.md)

- **Trigger:** Under an earlier release's executor, a mount commits and rebases without `--live`. The executor is upgraded, and `declare-lost` or a restore loses that commit. `unmount` or `rebase` deletes its only copy.
- **Cause:** That release's rebase kept no record of the mount's commits (V3).
- **Why no fix:** The mount cannot be told from one that never committed. No fix was tried.
- **Test:** `TestUnmountDeletesALostCommitThatAnEarlierReleaseRebased` in `test/backup`, as an expected failure.

### [A lost fork whose name was used again is reported as saved](bugs/lost-fork-with-a-reused-name-is-reported-saved.md)

- **Trigger:** `commit --to-fork` without a request ID exits 76 and is applied. `declare-lost` or a restore loses the fork, and another workspace gets its name. The repeat exits 0.
- **Cause:** The stored outcome identifies the fork only by its name (V3).
- **Why no fix:** It needs the fork's ID in the stored outcome. That was not tried.
- **Test:** `TestRepeatReportsALostForkWhoseNameWasReused` in `test/backup`, as an expected failure.

### [Some bugs of release 1e12859 last until the upgrade is complete](bugs/release-bugs-during-an-upgrade.md)

- **Trigger:** Keep one storage node at 1e12859. While such a node leads, two mounts create `queue/` and commit, and the first deletes it: exit 0 (P3). A commit of over 1,024 paths can likewise orphan a concurrent commit's file.
  Under any leader, a rebase unpins its mount's commits, a replaced directory does not refuse later commits below it, and `declare-lost` refuses no earlier mount.
  At any version, that release's `config` replaces all kinds of rule, and its clients lose a result with its reply.
  Until version 2, `config` with a rule flag is refused, and `unmount --discard`, `rebase` and `checkpoint` of a mount with a pending commit exit 76 on a healthy cluster.
  At version 1, a conflict that the executor finds, such as that of an undone replayed change, leaves its request ID unused (C19). `TestExecutorConflictLeavesItsKeyUnusedAtVersion1` in `test/upgrade` shows that, as an expected failure.
- **Cause:** Version 1 must apply the log exactly as the release does, or a mixed cluster would diverge.
- **Why no fix:** A leader of this build refuses the wrong commits. A follower must apply what an earlier leader appends, and version 1 has no record for the rest.
- **Test:** `TestVersion1DeletesADirectoryThatAnotherCommitCreated` in `test/knownbugs`, as an expected failure.

### [A running overlay mount reads wrong bytes](bugs/running-mount-reads-a-damaged-cache.md)

- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Why no fix:** Only the kernel could verify a complete mount's reads, and fs-verity cannot cover a growing segment. The immutable flag also keeps the cache from being deleted.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.

### [An edit that a power loss tore is committed](bugs/torn-uncommitted-edit-is-committed.md)

- **Trigger:** Before a power loss, a file was overwritten in place and extended, or it has an earlier, complete version. Or its writeback failed while the executor was dead. Or a run appends to a torn file of a copy before the executor has recovered the mount.
- **Cause:** A file that ends within a block looks finished. The kernel reports a writeback error only until some program has seen it.
- **Why no fix:** An earlier version, or a mixture of blocks, has the same bytes and metadata as a file that the run synced, which must stay committable.
- **Test:** `TestTornFileIsCommittedAfterAnExtension` in `test/fault`, as an expected failure.

### [An append that gets `ENOSPC` confirms a torn file](bugs/failed-append-confirms-a-torn-file.md)

- **Trigger:** After a power loss, `commit` refuses a file as `base_damaged`. On ext4, which each size-limited overlay uses, an append to that file reaches the size limit or a full disk. The next `commit` saves the file.
- **Cause:** The failed write removes the [sentinel extent](bugs/torn-uncommitted-edit-is-committed.md) beyond the end of the file, as a truncation does (M32).
- **Why no fix:** A rewrite with the same first bytes leaves the same content and times, and must stay committable. The physical address of the first block was tried as a second sign: ext4 gave a rewritten file of 1 MiB its former address in 4 of 4 trials.
- **Test:** `TestFailedAppendConfirmsATornFile` in `test/fault`, as an expected failure.

### [A union in an existing file undoes the redaction of a moved file](bugs/union-in-an-existing-file-undoes-a-redaction.md)

- **Trigger:** Two runs edit `a` and move it onto an existing empty file. Or they append their edits of it to an existing file, and move `a` elsewhere. If the edits share no line, the second `commit --merge union` exits 0 with both, including text that one side redacted.
- **Cause:** A commit records no renames. The target has neither the source's inode nor its content, and no common new line, so both edits count as independent insertions (X14).
- **Why no fix:** Independent appends to a log beside a common `mv todo done` leave the same trees. A conflict would [block those unions too](bugs/common-deletion-blocks-a-union.md). That was not tried.
- **Test:** `TestUnionInAnExistingFileRestoresARedactedLine` in `test/writeback`, as expected failures.

### [A checkpointed new file is committed twice after some renames](bugs/renamed-checkpointed-change-is-committed-twice.md)

- **Trigger:** Two mounts of one checkpoint commit its new file under different names. Or both change the start of that file, other than by appending, and then rename it. Or one commits while the file is outside it, and then moves it back under another name. Or both rename it to one path, and it was excluded at the checkpoint, or the second mount has merged that path since the first one's commit.
- **Cause:** Storage reports a committed change set only at the paths that its commit wrote, and the executor recognizes a renamed file only by its first chunk (CP5). An excluded file has no change set, and at a merged path only commits after the mount's last one count.
- **Why no fix:** The fix covers two renames to one name, and a merge or rebase after a commit of a former name. Other different names need a record of the source path in storage, and so a new format version, which was not tried.
- **Test:** `TestCheckpointedFileIsCommittedTwiceAfterAnUnmatchedRename` and `TestCheckpointedFileIsMergedTwiceAfterRenamesToOnePath` in `test/writeback`, as expected failures.

### [`rebase --theirs` drops both names of a file that was moved onto an upstream file](bugs/theirs-drops-a-move-onto-an-upstream-file.md)

- **Trigger:** A mount runs `mv draft final`, and another commit creates `final`. `rebase --theirs .` takes upstream's `final` and keeps the deletion of `draft`, which the next commit saves.
- **Cause:** Only the target conflicts, and the check for dropped move targets covers only committed checkpointed changes (P1). This is from reading the code.
- **Why no fix:** No fix was tried.
- **Test:** `TestTheirsDropsBothNamesOfAMoveOntoAnUpstreamFile` in `test/writeback`, as an expected failure.

### [`rebase --theirs` keeps a checkpointed Git branch that upstream deleted](bugs/theirs-keeps-a-checkpointed-git-branch.md)

- **Trigger:** One mount commits a checkpointed change of a Git directory, such as a new branch, and a later commit or a `restore` undoes it. The rebase of another mount of that checkpoint conflicts, and `--theirs` keeps the change.
- **Cause:** A Git directory is merged by content, in which only the mount has changed the ref (CP5, X24).
- **Why no fix:** Dropping its paths like other files would remove objects that the mount's later commits need, and G4 forbids dropping a ref that only one side has. A merge of refs by history was not tried.
- **Test:** `TestTheirsKeepsACheckpointedGitBranch` in `test/writeback`, as an expected failure.

### [A checkpointed change is committed twice if it is stashed during a rebase](bugs/rebase-hides-the-commit-of-a-stashed-change.md)

- **Trigger:** One mount commits a checkpointed file, and a later commit deletes it. Another mount of that checkpoint moves the file out, rebases, moves it back and commits.
- **Cause:** The rebase checks only current changes, and the path's base is then newer than the other mount's commit (CP5).
- **Why no fix:** An attempt also checked the paths that have a change set and no change. A change set outlives a change that was undone for good, so an unrelated commit conflicted, and `--ours .` reverted it. The attempt was removed.
- **Test:** `TestRebaseHidesTheCommitOfSomeStashedChanges` in `test/writeback`, as expected failures.

### [A recreated directory accepts a stale addition](bugs/recreated-directory-accepts-a-stale-addition.md)

- **Trigger:** One commit deletes `job/`, and a later one creates it again: from another mount, after a rebase, or from the mount that first created it. A mount that has the old directory adds `job/result`, and its commit exits 0.
- **Cause:** Storage checks only the parent's current kind. The executor marks a replacement across two commits only if one mount makes both, for a directory of its base (X4, G10).
- **Why no fix:** An attempt that searched the parent's history failed once the deletion was collected. A durable record of it needs a new format version.
- **Test:** `TestRecreatedDirectoryAcceptsAStaleAddition` in `test/writeback`, as expected failures.

### [An excluded file that resembles a deleted one is saved](bugs/derived-excluded-file-is-saved.md)

- **Trigger:** A run deletes a saved file, and a new excluded file has over half of its content, as after `cp .env.example .env; echo secret >> .env; rm .env.example`.
- **Cause:** The file counts as the deleted one's move, because `sed -i` and `mv` leave the same inodes, bytes and times (X37).
- **Why no fix:** Omitting it would lose a moved file. Telling the two apart needs a record of each rename, which neither backend has.
- **Test:** `TestExcludedFileThatResemblesADeletedOneIsSaved` in `test/writeback`, as an expected failure.

### [A `chmod` or rename confirms a torn file that recovery could not mark](bugs/failed-scan-leaves-torn-files-unmarked.md)

- **Trigger:** After a power loss, the file's own path has over 4,095 bytes or is unreadable, the mount exceeds a workspace's limits, or the disk is full. The run removes that obstacle, and renames the file or changes its mode. `commit` saves it.
- **Cause:** Only recovery's scan marks torn files. Without a mark, any newer ctime counts as a confirmation (M32).
- **Why no fix:** The scan now skips an entry that it cannot capture, and marks the other files. Marking the rest needs a scan without paths or a manifest, which was not tried.
- **Test:** `TestRenameConfirmsATornFileThatRecoveryCannotScan` in `test/fault`, as an expected failure.

### [An append and `touch -r` confirm a torn file](bugs/copied-times-confirm-a-torn-file.md)

- **Trigger:** After a power loss, `commit` refuses a file as `base_damaged`. The run appends to it, and copies the times of a file that was written after the power loss and read later. The next `commit` saves it.
- **Cause:** A file that has grown is confirmed if its mtime is after the power loss, and its atime after that (M32).
- **Why no fix:** An append, `touch -a` and `chmod` leave the same metadata, and must confirm the file.
- **Test:** `TestAppendAndCopiedTimesConfirmATornFile` in `test/fault`, as an expected failure.

### [A merging rebase doubles a skipped replayed change in the mount](bugs/rebase-ended-the-skip-of-a-replayed-change.md)

- **Trigger:** An append is replayed and skipped. After a rebase under `union`, the run reads that line twice. Commits still skip the file, and refuse it if the run edits it again.
- **Cause:** The rebase merges the change with the key's first commit, which has the same work.
- **Why no fix:** An attempt took the head's version of such files. `--replayed-changes=save` then committed the replay's other changes without them, which lost content.
- **Test:** `TestMergingRebaseDoublesASkippedChangeInTheMount` in `test/writeback`, as an expected failure.

### [A stale build output looks current](bugs/stale-outputs-look-current.md)

- **Trigger:** A script's undeclared output is committed beside another run's change of its input.
- **Cause:** An undeclared output looks exactly like a source.
- **Why no fix:** The bug's file has the proof, and `journal/modification-times.md` three rules that failed.
- **Test:** `TestUndeclaredOutputOfAnOldInputLooksCurrent` in `test/knownbugs`, as an expected failure.

### [A purge omits the fork of an earlier release's expired fork](bugs/purge-omits-the-fork-of-an-expired-fork.md)

- **Trigger:** A fork copied its source, was forked, and expired before format version 3. Or release 1e12859 made that middle fork, and it expired at any version. A purge of a small file of the source omits the last fork.
- **Cause:** Only the middle fork's records linked the two, and it left no copy link (Q4, Q5).
- **Why no fix:** Versions 1 and 2 must erase those records as the releases do. A fork of version 1 has no ID of its source, and no fix was tried for it.
- **Test:** `TestPurgeOmitsTheForkOfAForkThatExpiredAtVersion2` in `internal/storage/state`, as an expected failure.

### [A purge omits some forks of `commit --to-fork`](bugs/purge-omits-a-commit-to-fork.md)

- **Trigger:** An earlier release's executor ran `commit --to-fork` at format version 2 or 3, from a base that was collected, lost or of version 1, and the fork shares no pack with its source. Or an earlier release made such a fork, or one from an empty base, with no purged file unchanged. Or any release made such a fork from an intermediate fork that has since been erased.
- **Cause:** Neither the log nor the fork's ID names its source (Q5, Q10). A new fork's ID names only the intermediate fork, whose erasure removes the link.
- **Why no fix:** The state equals that of an import. Listing every import of an equal file would list the documented `export` copy forever.
- **Test:** `TestPurgeOmitsAnEarlierCommitToForkThatSharesNoPack` and `TestPurgeOmitsACommitToForkOfAnErasedFork` in `internal/storage/state`, as expected failures.

### [The purge of an earlier release's `commit --to-fork` leaves its uploads to the source](bugs/purge-of-a-fork-leaves-source-uploads.md)

- **Trigger:** A large commit conflicts, or a large file is uploaded early. An earlier release's executor then runs `commit --to-fork`. The fork's purge has an empty `remaining`, and storage has the content.
- **Cause:** The uploads belong to the source, which the fork's ID does not name (Q4, Q5).
- **Why no fix:** Storage has no record that tells such a fork from another workspace.
- **Test:** `TestPurgeOfAnEarlierForkLeavesTheAbortedStageOfItsSource` in `internal/storage/state`, as an expected failure.

### [A purge omits a fork that has the content](bugs/purge-omitted-holders.md)

- **Trigger:** Release 1e12859 made the fork from a workspace of small files, the fork's generation 1 was collected, and it has none of the source's files unchanged. With unchanged files, a second purge omits it if the first ran at format version 2 and that purge's record has expired.
- **Cause:** The fork copied inline chunks and shares no pack, and collection erased its origin. Only an equal file links the two (Q5).
- **Why no fix:** Comparing chunk hashes alone would list every old workspace that has one common file. Once the source's generations are collected, the state equals that of two unrelated imports.
- **Test:** `TestPurgeOmitsAForkOfVersion1ThatRenamedTheFile` and `TestSecondPurgeOmitsTheHolderOfAPrunedPurgeOfVersion2` in `internal/storage/state`, as expected failures.

### [`delete --purge` omits a fork whose own purge listed the source](bugs/purged-copy-is-not-listed.md)

- **Trigger:** Release 1e12859 made the fork. Its own purge of an overwritten file lists its source, whose generation 1 was collected. `delete SOURCE --purge` then omits the fork.
- **Cause:** Equal files do not show which of two workspaces of version 1 is the fork, so the one that was purged first counts as the source (Q5).
- **Why no fix:** Listing both was tried. The purge of a listed fork then names its live source forever.
- **Test:** `TestPurgeOmitsAForkOfVersion1WhosePurgeListedItsSource` in `internal/storage/state`, as an expected failure.

### [A copy made after `delete --purge` at format version 2 is not erased](bugs/late-copy-is-not-erased.md)

- **Trigger:** `delete --purge` at format version 2 lists a fork that copied the workspace, or any purge at that version lists a fork of release 1e12859. That fork is forked, and the new copy is deleted and expires. `remaining` is empty, and executors' caches can still have the content.
- **Cause:** Version 2 records no `purged_source_ids`, so the copy's expiry starts no erasure (Q4, Q5).
- **Why no fix:** A repeat starts `purge --before` again, which erases its own root. No log entry can do so for a workspace that is gone.
- **Test:** `TestLateCopyIsNotErasedAfterAPurgeAtVersion2` in `internal/storage/state`, as an expected failure.

### [A purge cannot reach a workspace long after its retention has ended](bugs/expired-workspace-cannot-be-purged.md)

- **Trigger:** `delete WS --purge` is `not_found` from 7 days, or one more retention, after the retention has ended. For a workspace that shared a pack or predates format version 2, it is at once. Executors' caches can still have the content.
- **Cause:** Storage has erased the ID by which executors know the content.
- **Why no fix:** A permanent tombstone would grow the state with every fork that has a TTL. For the other workspaces, a tombstone cannot name the forks that have the content.
- **Test:** `TestWorkspaceCannotBePurgedAfterItsTombstoneHasEnded` in `internal/storage/state`, as an expected failure.

### [After `declare-lost`, a purge omits a stopped executor](bugs/purge-omits-an-executor-of-a-lost-session.md)

- **Trigger:** An executor's first session is in the lost part of the log, and it is stopped during a purge. `remaining` is empty, and its cache has the content.
- **Cause:** `ListContentHolders` lists session records, and storage has lost that one (Q4, Q5).
- **Why no fix:** The survivors' state is the same as if that executor had never started. The bug's file has the argument.
- **Test:** `TestPurgeOmitsAnExecutorWhoseSessionWasLost` in `test/purge`, as an expected failure.

### [The purge of a lost workspace misses content that was cached under its former name](bugs/purge-misses-a-renamed-lost-workspace.md)

- **Trigger:** An executor caches a workspace, and `undelete --as` renames it through another executor, or gets no reply. `declare-lost` loses its creation. `delete --purge` of the new name has an empty `remaining`, and that cache has the content.
- **Cause:** An executor knows only the names under which it has used a workspace, and storage has lost the rename (Q4).
- **Why no fix:** The executor that renames a workspace now records the new name. The others would need the lost ID from it, through a record in storage and so a new format version, which was not tried.
- **Test:** `TestPurgeOfALostWorkspaceThatWasRenamed` in `test/purge`, as an expected failure.

### [After `declare-lost`, a purge misses content that an earlier release cached](bugs/purge-after-a-loss-misses-an-earlier-cache.md)

- **Trigger:** An earlier release's executor caches a workspace whose creation is lost. Or it erases for a purge that is lost, and is down during a purge at format version 2 and a second `declare-lost`. After its upgrade, `remaining` is empty, and its cache has the content.
- **Cause:** Earlier releases recorded neither the names of cached workspaces nor the purges that they had received (Q4, Q5).
- **Why no fix:** Without those records, the executor would have to erase every unknown workspace, or repeat every purge. Either can erase the last copy of a file.
- **Test:** `TestPurgeMissesALostWorkspaceThatAnEarlierReleaseCached` and `TestUpgradedExecutorSkipsAPurgeBetweenTwoOverrides` in `test/purge`, as expected failures.

### [`backup verify` passes a backup with an unreadable file](bugs/earlier-restore-hides-a-salvaged-loss.md)

- **Trigger:** Release 9f07e9e restored the cluster from a salvaged backup. Its later backups have no `lost_packs`, also after an upgrade.
- **Cause:** That release recorded the salvaged frames as an intact pack, and nothing for the rest.
- **Suggested fix:** Check every manifest's chunks during a backup, as `snapws verify` does. No fix was tried.
- **Test:** `TestSalvagedLossOfAnEarlierRestorePassesBackupVerify` in `test/backup`, as an expected failure.

### [`log` lacks a commit that is applied later](bugs/log-misses-a-commit-in-transit.md)

- **Trigger:** Its executor died while the request was still in the network, or returns and is told to commit again.
- **Cause:** A read of the log does not use up the key (C21).
- **Why no fix:** A read that refused every absent key would fail the commits that are pending. `run --request-id KEY -- true` gives a final answer.
- **Test:** `TestLogLacksAPendingCommitThatIsAppliedLater` in `test/knownbugs`, as an expected failure.

### [After a loss, a repeated commit creates a deleted fork again](bugs/repeat-recreates-a-deleted-fork.md)

- **Trigger:** `commit --to-fork` without a request ID exits 76 and is applied. The fork survives `declare-lost`, and is then deleted or purged. The repeat creates it again.
- **Cause:** The stored outcome identifies the fork only by its name, and a free name counts as a lost fork.
- **Why no fix:** It needs the fork's ID in the stored outcome, and a record of its deletion. That was not tried.
- **Test:** `TestRepeatRecreatesADeletedForkAfterALoss` in `test/backup`, as an expected failure.

### [A request ID is accepted after its conflict](bugs/conflict-without-its-generation-leaves-a-key-unused.md)

- **Trigger:** A commit with preconditions exits 76 before storage judges it. The mount is rebased, and its former generation is collected or purged. The repeat exits 3, and another mount's commit with that ID exits 0.
- **Cause:** Storage records a conflict only against a pinned generation, so the executor refuses the commit by itself (C19).
- **Why no fix:** Storage has no command that records a conflict without judging it. No fix was tried.
- **Test:** `TestConflictOfPreconditionsWithoutTheirGenerationLeavesItsKeyUnused` in `test/writeback`, as an expected failure.

### [An executor follows a run's symbolic link](bugs/link-in-another-executors-mount.md)

- **Trigger:** A caller's source or target path leads through another executor's mount whose root has no mark: one of an earlier release, a copy without extended attributes, or one whose executor lacks `CAP_SYS_ADMIN` and whose run removed the mark. Or it leads through a bind mount of a subdirectory of another executor's mount whose root this executor cannot reach.
- **Cause:** An executor recognizes a mount by an extended attribute of its root, which it cannot read in these cases (T4).
- **Why no fix:** Nothing else tells another executor's copy from an ordinary directory. No fix was tried for an overlay.
- **Test:** `TestImportFollowsALinkInAnUnmarkedMount` in `test/knownbugs`, as an expected failure.

### [A run reaches another run's mount or socket](bugs/run-races-with-isolation.md)

- **Trigger:** Both have one user, and the first opens the new path before it is hidden, or a second executor of the machine makes it. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **Why no fix:** Callers choose those paths, and no permission separates the processes of one user. Only a root file system from an allowlist ends the race, which was not tried.
- **Test:** `TestRunReadsALaterCopyOfASecondExecutor` in `test/knownbugs`, as an expected failure.

### [A run works in the host's directory in place of its snapshot](bugs/run-reaches-a-replaced-path.md)

- **Trigger:** During `run --at PATH`, remove `PATH` on the host and create it again, replace a link in it, or mount over a parent. The command reads and writes the host's directory, and the run exits 1 (A15).
- **Cause:** The snapshot is bound over the host's directory entry, and the kernel detaches it when that is removed.
- **Why no fix:** Only a private tmpfs over every ancestor makes the path independent of the host, and files that the command creates in those, such as `/tmp`, would vanish with it.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.

### [After a reboot, an overlay mount is an empty directory for root](bugs/unrecovered-mount-is-empty.md)

- **Trigger:** Its executor has not started yet, or cannot cover the target of a mount that it has not recovered.
- **Cause:** The mount point is a plain directory (P2). Its mode denies other users, and the executor covers it at its start, unless it is itself a mount point or on a full disk.
- **Why no fix:** No mode binds root, and the kernel mounts a directory only on a directory.
- **Test:** `TestMountIsEmptyBeforeTheExecutorStarts` in `test/knownbugs`, as an expected failure.

### [`unmount` or `rebase` ends a mount that is in use](bugs/unmount-misses-users.md)

- **Trigger:** The executor is not root and the process is another user's, or is in a detached bind mount of a copy's subdirectory.
- **Cause:** `/proc` hides the first process, and shows only a part of the second's path (M22).
- **Why no fix:** None is known without privilege. For the second case, comparing every inode of the copy was not tried.
- **Test:** `TestUnprivilegedCheckMissesAnotherUsersProcess` in `internal/executor/snapshot/usage`, as an expected failure.

### [A run's `chmod` is undone](bugs/capture-undoes-a-chmod.md)

- **Trigger:** An executor without root briefly adds permissions to read a file or directory that denies it. The run sets exactly that mode meanwhile.
- **Cause:** The executor restores the old mode if the entry still has the temporary one (M1, M11).
- **Why no fix:** That `chmod` changes nothing but the ctime, which a write changes too.
- **Test:** `TestCaptureUndoesAChmodToItsTemporaryMode` in `internal/executor/snapshot`, as an expected failure.

### [A read-only mapping shows old bytes](bugs/stale-mapping-after-copy-up.md)

- **Trigger:** On the overlay backend, a file is mapped before its first open for writing.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up. Commits save the new bytes.
- **Why no fix:** No system call rebinds another process's mapping, so every file would have to be copied first, as the copy backend does.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.

### [A `json` merge drops a reordering of keys](bugs/json-merge-drops-a-contradictory-reordering.md)

- **Trigger:** Both sides reorder one object, and no order has both changes, as when `abc` becomes `bac` and `acb`. Every key and value is kept.
- **Cause:** The reversed pairs form a cycle with those that both sides kept, and the merge breaks it without a conflict (G8).
- **Why no fix:** A conflict would refuse most merges of programs that write a hash table in random order.
- **Test:** `TestMergeJSONDropsAContradictoryReordering` in `internal/executor/textmerge`, as an expected failure.

### [A collected commit is reported as possibly lost](bugs/collected-commit-is-reported-as-possibly-lost.md)

- **Trigger:** In a cluster that has recovered from a loss, a mount's pin ends and its commit is collected.
- **Cause:** A loss and a collection both remove the generation's record.
- **Why no fix:** By the code, the fence index does not prove that nothing was lost. No fix was tried.
- **Test:** `TestCollectedCommitIsReportedAsPossiblyLost` in `test/backup`, as an expected failure.

### [A healthy mount is refused as `base_damaged`](bugs/check-for-torn-files-refuses-too-much.md)

- **Trigger:** On a copy, or an overlay without a size limit: a file is emptied after the executor's last orderly stop, and the machine reboots cleanly. Or another program's writeback fails on that file system within 10 s before the mount (M8, X1).
- **Cause:** Only a stopping executor records that a shared file system was flushed. `clearOldError` runs at most once in 10 s for a device.
- **Why no fix:** A shared file system keeps no sign of a clean unmount once it is mounted again. A `syncfs` for each mount took up to 15 s.
- **Test:** `TestCleanRebootRefusesAFileThatOutlivedTheExecutor` in `test/fault`, as an expected failure.

### [`touch -a` after a write does not always confirm a torn file](bugs/confirmation-after-a-write-is-lost.md)

- **Trigger:** A run overwrites a refused file in place, runs `touch -a`, and then renames it or changes its mode. Or `touch -a` follows any write within one clock tick. `commit` stays `base_damaged`, and nothing is lost.
- **Cause:** The first sequence leaves the times of a `touch -r`, and the second those of a plain `touch`. Neither of those may confirm a file (M32). Release ee6ba23 saved such a file, because any write confirmed it.
- **Why no fix:** The fix covers an append that `touch -a` follows in a later tick, because the new size shows the write. Accepting the other cases would save torn files that nobody confirmed.
- **Test:** `TestChmodUndoesTheConfirmationOfAnOverwrittenFile` in `test/fault`, as an expected failure.

### [Before format version 3, a fork with a lost pack refuses unrelated commits](bugs/damaged-fork-refuses-unrelated-commits.md)

- **Trigger:** The fork has lost one of its own packs, and a mount has a local copy of an intact inherited file, as each mount of the copy backend does. Its commit is `unavailable`.
- **Cause:** `ListRetainedCopies` counts inherited chunks as lost, since their base may collect them. The commit first repairs them, and a fork's repair needs version 3 (X1).
- **Suggested fix:** Count a base's copy if the generation that the fork pins references it, which costs a scan of that manifest. No fix was tried.
- **Test:** `TestForkWithALostPackRefusesAnUnrelatedCommitAtVersion2` in `test/upgrade`, as an expected failure.

### [Excluded entries make a commit `limit_exceeded`](bugs/excluded-entries-count-against-the-limit.md)

- **Trigger:** A commit deletes a file, and the mount has over 2,000,000 entries with its excluded ones.
- **Cause:** The search for moved files scans the excluded directories under the workspace's limit (L2, X37).
- **Why no fix:** The limit bounds that scan's memory, and omitting the search could lose a moved file. A scan in parts was not tried.
- **Test:** `TestExcludedEntriesCountAgainstTheLimit` in `test/writeback`, as an expected failure, on a build whose limit is 1,000.

### [Preconditions from before a rebase conflict with the mount's own commit](bugs/rebased-precondition-names-an-own-commit.md)

- **Trigger:** A mount commits, and its next commit has preconditions and exits 76. The mount is rebased while the head is its own commit. The repeat exits 3, and names the root and that generation.
- **Cause:** Any rebase refuses an open request that has preconditions. If they hold, the conflict names the root's newest change (X10).
- **Why no fix:** The fix covers the required paths. Accepting the request needs proof that the rebase brought in no other commit, which was not tried.
- **Test:** `TestConflictOfRebasedPreconditionsIgnoresOwnCommits` in `test/writeback`, whose last case is an expected failure.

### [After a live merge, a resumed repeat refuses checkpointed work](bugs/resumed-repeat-marked-checkpointed-work.md)

- **Trigger:** `rebase --live` merges a checkpointed file of a resumed mount, which then repeats its original's last request ID. The next commit is `already_exists`, also with `--replayed-changes=skip`. Nothing is lost.
- **Cause:** The merged file no longer has the digest that marks it as checkpointed, so it counts as a replayed change (CP4).
- **Why no fix:** A live rebase would have to store the new digest, as a plain one does. No fix was tried.
- **Test:** `TestResumedRepeatRefusesACheckpointedChangeAfterALiveMerge` in `test/writeback`, as an expected failure.

### [A resumed checkpoint conflicts where its original merges](bugs/checkpoint-omits-large-ancestors.md)

- **Trigger:** Live rebases brought in over 64 MiB of files, and storage collected that generation before the checkpoint. The resumed mount and another commit change one of those files.
- **Cause:** A checkpoint stores at most 64 MiB of common ancestors, and only the original's cache has the rest (CP4).
- **Suggested fix:** Pin the generation of a live rebase. No fix was tried.
- **Test:** `TestResumedMountLacksAncestorsBeyondTheLimit` in `test/writeback`, as an expected failure.

### [A regenerable output conflicts with a concurrent build](bugs/rebuilt-output-conflicts-as-a-move.md)

- **Trigger:** On the overlay backend, a run replaces a source, as `sed -i` does, or edits and touches it. It has also copied that source over a saved output with `cp -p`, or touched a saved output and then renamed it.
- **Cause:** The output's access time is the only evidence of its origin, and the run has set it, so it counts as the moved source.
- **Why no fix:** A real move leaves the same evidence, and must be saved.
- **Test:** `TestRebuiltOutputConflictsAsAMove` in `test/writeback`, as expected failures.

### [A move or deletion that both sides made blocks the union of unrelated files](bugs/common-deletion-blocks-a-union.md)

- **Trigger:** Two runs both move or delete a non-empty file, as with `mv todo done`. Both also create `memory.md`, or add an equal new line to it. The second `commit --merge union` exits 3. Nothing is lost.
- **Cause:** A commit records no renames, so `memory.md` may be an edit of the deleted file, whose union would restore a deleted line (X14).
- **Why no fix:** An attempt exempted a file that both sides moved unchanged to one name. It took the backup of `sed -i.bak ... draft; mv draft final` for the move, undid a redaction, and was reverted. No name or shared line separates the cases: `sed ... todo >memory.md; mv todo done` can change every line.
- **Test:** `TestCommonMoveOrDeletionBlocksTheUnionOfNewFiles` in `test/writeback`, as expected failures. `TestMergeOfAMoveRestoresNoDeletedLine` has the cases that must conflict.

### [A deleted checkpointed file makes an independent new file conflict](bugs/deleted-header-makes-a-new-file-conflict.md)

- **Trigger:** A checkpoint has a new `header.csv`, which one mount commits. Another mount of it writes `b.csv`, which begins with that content, and deletes `header.csv`. Its rebase, or a commit that must merge, says that another mount has committed `b.csv`. Nothing is lost.
- **Cause:** The executor recognizes a renamed checkpointed file by its first chunk, and `checkFormerPaths` finds the commit of its former name (CP5).
- **Why no fix:** `echo 1,b >>header.csv; mv header.csv b.csv` leaves the same tree, and an inode survives neither a resume nor a copy. An attempt exempted targets that are new paths. A rebase then accepted a renamed file that was already committed, which would save it twice.
- **Test:** `TestDeletedCheckpointedHeaderMakesANewFileConflict` in `test/writeback`, as an expected failure. `TestRenamedCheckpointedFileIsCommittedOnce` has the cases that must conflict.

### [A command ends after its `--timeout`](bugs/commands-outlast-their-bounds.md)

- **Trigger:** The executor is paused or slow during the clean-up of `commit`, `mount` or `run`, or a run's `CMD` ignores SIGTERM (A6).
- **Cause:** The clean-up starts at the deadline. Its calls share 5 s, or 1 s with a silent executor, and each later one gets 0.2 s to be sent. SIGKILL follows SIGTERM after 5 s.
- **Why no fix:** Without that time, a timed-out call would leave its mount. Taking it from the timeout would fail runs that end just within theirs.
- **Test:** `TestCleanupOutlastsTheDeadline` in `test/knownbugs`, as an expected failure.

### [A failed run reports a discarded mount as `kept_path`](bugs/run-named-a-removed-mount.md)

- **Trigger:** A run conflicts, and another caller discards that mount during the rerun. The rerun fails without changes.
- **Cause:** A failed run does not check whether the mount that it leaves still exists (A11).
- **Why no fix:** No fix was tried.
- **Test:** The last case of `TestClientDistinguishesEndedMounts` in `test/writeback`, as an expected failure.

### [A `KeyboardInterrupt` at the start or end of a `with` block leaves an unnamed mount](bugs/interrupt-at-enter-leaves-a-mount.md)

- **Trigger:** SIGINT arrives in the few instructions that return from Python's `mount`, or call `__enter__` or `__exit__`. A second one during the clean-up can act the same. The exception has no `kept_path`.
- **Cause:** No exception handler of the client covers those instructions (CP13).
- **Why no fix:** Deferring SIGINT was tried and reverted: it hid a run's commit, and removed native signal handlers.
- **Test:** `test_interrupt_at_enter_leaves_an_unnamed_mount` in `clients/python/tests`, as an expected failure.

### [A stalled import keeps a stopped executor's process](bugs/stalled-fuse-layer-keeps-a-stopped-executor.md)

- **Trigger:** An import waits for a FUSE file system that is a layer of an overlay, or was mounted during the import. After SIGTERM, the executor's process stays until that server answers or ends.
- **Cause:** No signal ends a thread whose request a FUSE server has read. A child process reads in place of the executor only if the source's path has a FUSE mount point at the start (A20).
- **Why no fix:** Every import would need the child process, and a second copy of its tree. That was not tried.
- **Test:** `TestStalledFUSELayerKeepsAStoppedExecutor` in `test/knownbugs`, as an expected failure.

### [`unmount` and `rebase` are `busy` because of an unrelated run](bugs/host-mount-is-busy-under-run-at.md)

- **Trigger:** `mount WS /workspace`, start `run OTHER --at /workspace -- sleep 60`, and `unmount /workspace`: exit 75 (M23).
- **Cause:** The mount's directory is the run's mount point, and `run` holds it open.
- **Why no fix:** The refusal keeps the run from losing its snapshot.
- **Test:** `TestRunAtAMountsPathMakesThatMountBusy` in `test/knownbugs`, as an expected failure.

### [A copy is `busy` because a host file is open](bugs/detached-hard-link-makes-a-copy-busy.md)

- **Trigger:** The file has a hard link in the copy, and an unrelated process has it open through a mount that no visible namespace lists, as after `umount --lazy`.
- **Cause:** A file of a detached mount is located by its file handle, which can resolve to the link in the copy (M22).
- **Why no fix:** Ignoring such descriptors would end a copy that is in use through a detached bind mount.
- **Test:** `TestExternalHardLinkInADetachedMountKeepsCopyBusy` in `internal/executor/snapshot/backends`, as an expected failure.

### [Recovery takes the cache beyond `--cache-size`](bugs/recovered-manifest-exceeds-the-cache-size.md)

- **Trigger:** An executor restarts with a mount whose manifest its cache has lost and has no room for.
- **Cause:** `Pin` stores the manifest without a reservation (K3).
- **Why no fix:** Refusing it would leave the mount's changes unsavable. Keeping it only in memory was not tried.
- **Test:** `TestRecoveredManifestExceedsTheCacheSize` in `test/knownbugs`, as an expected failure.

### [A mount from before a clean reboot is `base_damaged` after an upgrade](bugs/upgrade-after-a-clean-reboot-refuses-empty-files.md)

- **Trigger:** An earlier release recovered the mount after a reboot, or stopped for it, and it has an uncommitted empty file from before that.
- **Cause:** Earlier releases record a clean reboot and a power loss alike. It came with [the stricter check](bugs/torn-uncommitted-edit-is-committed.md).
- **Suggested fix:** None: accepting those files would also commit torn ones.
- **Test:** `TestUpgradeAfterACleanRebootRefusesAnEmptyFile` in `test/fault`, as an expected failure.

### [A lost pack of the source keeps the purge of a `commit --to-fork` pending](bugs/lost-source-pack-blocks-a-fork-purge.md)

- **Trigger:** After `declare-lost`, the source needs a lost pack that has a shard left. The source is a fork, or a lost pack has content that was collected or written again. `remaining` lists every node, also if none has the fork's content.
- **Cause:** The purge waits for the erasure of the mount's uploads to the source, and the lost pack may be one (Q5).
- **Why no fix:** The pack's index is unreadable, and its chunk count proves nothing in these cases.
- **Test:** `TestForkPurgeWaitsForALostSourcePackWithAnUnrelatedDeadChunk` in `internal/storage/gc`, as an expected failure.

### [After `declare-lost`, uploads fail until a node is added](bugs/leaving-survivor-accepts-no-pack.md)

- **Trigger:** Every survivor was being removed. Uploads exit 75.
- **Cause:** `acceptShards` counts no shard on those members.
- **Why no fix:** It needs a new format version.
- **Test:** `TestPackIsRefusedWhileTheOnlyMemberIsLeaving` in `internal/storage/state`, as an expected failure.

### [The zone rule refuses the removal of a dead voter](bugs/zone-rule-refuses-a-dead-voters-removal.md)

- **Trigger:** One zone would hold a majority of the staying members, as when one of three nodes in three zones is leaving and another dies. `cluster remove` exits 1.
- **Cause:** `applyChange` has no input for liveness (N23).
- **Why no fix:** It needs a new format version.
- **Test:** `TestZoneRuleRefusesASecondRemoval` in `internal/storage/consensus/replica`, as an expected failure.

### [An executor does not start while its device server is paused](bugs/paused-device-server-blocks-a-restart.md)

- **Trigger:** The executor restarts while the server is stopped. It exits 1 after 20 s. Nothing is lost.
- **Cause:** The start needs the server's handshake, which hands over the incomplete segments.
- **Suggested fix:** Adopt segments into an open cache, and defer the recovery of incomplete mounts until then. No fix was tried.
- **Test:** `TestPausedDeviceServerBlocksAnExecutorRestart` in `test/ondemand`, as an expected failure.

### [`backup verify` fails although no retained file is lost](bugs/lost-part-outlives-every-retained-file.md)

- **Trigger:** After the restore of a salvaged backup, a fork deletes the lost file, and its source is deleted. New backups still have `lost_packs`.
- **Cause:** The fork pins a whole generation of its hidden base, so collection keeps the lost part.
- **Suggested fix:** Collect the rows of a hidden base that no retained generation of a fork shows. No fix was tried.
- **Test:** `TestLostPartOutlivesEveryRetainedFile` in `test/backup`, as an expected failure.

## Limits of fixes

The fixed bugs' files name what each fix does not cover. These cases break no promise, are beyond the fault model, or are known only from the code:

- A checkpointed file can be committed twice if it [replaced a directory](bugs/checkpointed-file-over-a-directory-is-doubled.md) in an earlier release's checkpoint, or if [its deletion was collected](bugs/collected-deletion-lets-a-checkpointed-file-return.md) and an earlier release's storage node answers.
- A checkpointed file's [rename is not followed](bugs/renamed-checkpointed-change-is-committed-twice.md) if it was empty, or an earlier release made the checkpoint. Of several equal files, only the first counts as a former path.
- A resumed repeat [can drop or refuse checkpointed work](bugs/resumed-repeat-marked-checkpointed-work.md) after an earlier release's rebase or checkpoint.
- `--replayed-changes=skip` [refuses a checkpointed directory](bugs/checkpointed-directory-failed-a-resumed-run.md) that the key's first commit saved, if a later commit deleted or changed it.
- `--replayed-changes=skip` [refuses a merged file](bugs/rebase-ended-the-skip-of-a-replayed-change.md) if the executor died at the end of the live rebase that merged it.
- A [superseded result](bugs/empty-commit-reported-a-superseded-result.md) stays while a third request is open.
- A mount [counts its lost commit as saved](bugs/lost-commit-was-reported-saved.md) at format version 1, where `declare-lost` [refuses no earlier mount](bugs/release-bugs-during-an-upgrade.md).
- After the loss of [a commit from before a rebase](bugs/rebased-lost-commit-is-reported-saved.md), every path that the mount has ever committed conflicts if it differs in the head.
- A mount [without a recorded fence index](bugs/expired-lease-reverted-other-commits.md) counts its collected commits as lost once its lease has expired, even if the loss preceded it.
- `mounts` and `unmount --discard` [describe a lost commit's unreported result](bugs/repeat-reported-a-lost-commit.md) until the next commit or rebase.
- After a loss and the end of a mount's pin, [a repeat](bugs/repeat-reported-a-lost-commit.md) counts a collected commit and an expired key as lost.
- A path that an earlier release merged [conflicts beside any lost commit](bugs/lost-commit-check-chose-wrong-paths.md).
- The conflict of [preconditions from before a rebase](bugs/rebased-preconditions-named-no-path.md) leaves its key unused if the mount cannot be read. At format version 1 it always does, as does that of [an undone replayed change](bugs/reverted-replay-leaves-its-key-unused.md).
- An append, rename or `chmod` [confirms a torn file](bugs/torn-uncommitted-edit-is-committed.md) after an interrupted live rebase, or together with a read on a file system without `FS_NOATIME_FL`. So does a truncation to any length.
- `put` [saves the partial output](bugs/group-signal-truncates-a-put.md) of a producer that ends before `snapws` is signalled, or if the signal stays pending for over 1 s. A Go program's reader must return the producer's failure.
- Python's timeout [does not interrupt one blocked `read`](bugs/python-put-outlasts-its-timeout.md) of an upload's input other than a pipe.
- An upload whose input ends up to 1 s before its timeout [can be `unavailable`](bugs/python-put-outlasts-its-timeout.md) with healthy storage.
- An ended Python mount or `KeepRenewed` [still acts on the next mount at its path](bugs/block-exit-unmounted-a-successor.md) under an earlier release's executor. Under any, its lock can delay that mount's cleanup and expiry for a minute.
- A text merge is [not checked for duplicated keys](bugs/merged-yaml-does-not-load.md) if a side does not parse, such as a template.
- A torn file that is written again without a truncation, or that has no sentinel extent and does not shrink, [stays refused](bugs/torn-uncommitted-edit-is-committed.md) until `touch -a`.
- A majority that returns with older disks, or without its logs, [continues without a fence](bugs/empty-majority-is-not-fenced.md) (E5).
- In a precondition, an existing name with only a class, alternatives or an escape, such as `[id]`, [is literal](bugs/file-named-like-a-wildcard-disabled-a-glob.md), and no glob.
- An executor that is paused or cut off while every storage node is replaced [needs a new `members.json`](bugs/executors-miss-a-quick-replacement.md) (E13).
- A `--lazy` mount that starts [while the device server is paused](bugs/paused-device-server-stalls-mounts.md) can delay a download of its workspace.
- After an executor's disk is lost, a mount point [denies access](bugs/mount-point-stays-closed.md) until the next mount there.
- An executor still [skips a purge of version 2 between two losses](bugs/purge-between-two-overrides-is-skipped.md) if a storage node of an earlier release answers it first.
- The purge of [a workspace whose creation was lost](bugs/lost-workspace-cannot-be-purged.md) is `not_found` until its name is created again. It misses content whose name the executor could not record or has pruned.
- An expired copy that only a checkpoint or a fork under removal keeps when its source is purged [gets no later erasure](bugs/hidden-copy-was-not-erased.md). Neither can be forked.
  In one trial, storage kept the content for such a checkpoint (Q6) while `remaining` was empty. No node had it 10 s after the checkpoint was deleted.
- A commit that deletes thousands of large files beside dozens of near-equal excluded ones [can take minutes](bugs/similarity-search-outlasted-a-commit.md).
- The causes of [a slow `gc` on full disks](bugs/collection-fills-full-disks.md) are removed, but the symptom did not repeat before or after that.
- A `KeyboardInterrupt` in the instructions that return from Python's `run` [has no `committed_generation`](bugs/interrupted-run-hid-its-commit.md).
- The failed unmount of a Python `with` block [has no `committed_generation`](bugs/block-exit-hid-a-commit.md) for a commit through `client.commit(path)` or another process.
- A compaction whose sender or holder runs an earlier release [can store purged content](bugs/compaction-stores-purged-content.md) until that holder's next sweep.
- The removal of a node that died while joining a leaving survivor [waits if it has the only copy of a pack](bugs/dead-joining-member-beside-a-leaving-survivor.md). Restart it, or run `declare-lost` for it.
- If a second `declare-lost` loses a purge, later backups [lack a lost pack's purged chunks](bugs/new-backup-kept-purged-content.md), and do not list that pack as lost.
- While only storage nodes of an earlier release answer, a write of lost content [is acknowledged without its repair](bugs/earlier-leader-hides-a-loss.md). That lasts until the first response of [an upgraded node that was silent](bugs/each-mount-waited-during-an-upgrade.md), if it takes over 0.2 s.
- In a merge, deleting a file and writing a new one at the other side's target [counts as the same move](bugs/merge-dropped-one-of-two-moved-files.md), with a rewrite.

A `put` of a SQLite database [keeps its saved `-wal` file](../docs/without-a-mount.md#put), and the next query returned the old rows. `cp` and a commit in a mount gave the same files and rows, as W3 requires.

## Leads

Nobody has reproduced these on the current code. Most come from reading it, and some were seen once.

Mounts:

- Once, a `rebase` failed as `internal` 29 ms into a storage node's power loss. A node reports `EIO` from a read of its state as `internal`, so the executor asks no other node.
- After a restart from an older data directory, a copy's rebase may bring back an empty directory that the run deleted.
- Before Linux 6.5, a rebase briefly exposes an empty, writable mount point. `umount -l` and a restart may put two writable overlays on one upper directory.
- A live rebase renames into a mounted overlay's upper directory, which the kernel calls undefined.
- Killing the device server while it holds an ended mount with waiting reads may leave it unkillable.
- A lazy mount that had been read completely gave `EIO` once, after executor kills, an expired lease and collection.
- Lazy mounts that had been read completely once stayed `complete: false` for 15 s after an executor was killed.
- An executor was once not ready for 120 s after a fault. Its log was not kept.

Commits and checkpoints:

- A rerun's commit is admitted on all of its paths, so it can cost the holder of another path a third execution (X20).
- After a lease expired, a resumed mount's rebase once said that another mount had committed its change, although none had.
- Kept copies whose unmount had timed out once kept their TTL.
- `isMoveTarget` takes time proportional to the number of merged files times the number of files that both sides deleted.

Storage and operations:

- A removal with one emptied and one dead node. A flipped bit in `members.json` together with an old disk. A leader without free descriptors keeps leading.
- A full identity directory on a copy-on-write file system may still stop a node at a membership change.
- Receipts are not authenticated, so an executor that forges one may keep nodes `recovering` until its workspace is deleted and collected.
- With a quota of 120 MB on all three nodes, a cluster stopped twice. The fault suite stalled once under heavy load after a stop, a power loss and a pause; its logs were not kept.
- A revoked executor passed `/readyz` once. A duplicated identity that starts within 5 s of an election can release pins once.
- An executor whose data directory's device number changes, and changes back within seconds, counts as duplicated for 30 s.
- One `cluster add` took 23 s after `declare-lost`.
- The memory that an accepted commit of 16 MB takes is unmeasured.

[earlier-findings.md](earlier-findings.md) has a verdict on each older caveat and loosened test.

Not tried: real S3, clock steps against the check for torn files, ext4 without a journal, and the Go client under faults.
