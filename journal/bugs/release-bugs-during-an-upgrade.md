# Some bugs of release 1e12859 last until the upgrade is complete

- **Status:** fixed.
- **Found by:** the developer (a model) who fixed the related bug.
- **Cause:** Version 1 must apply the log exactly as 1e12859 does, or a mixed cluster would diverge.
- **Fix:** At version 1 the leader checks each commit against the applied state, and appends it with a rejection, which both builds record (`state/view_version1.go`).

| symptom at version 1 | what the leader does |
| --- | --- |
| A direct commit created `d/` and `d/x` while a staged one deleted `d`, and `d/x` was left without a parent. | The direct commit waits for the stage, and then conflicts. |
| Two mounts created `queue/`, and either could delete it. Preconditions missed the second creation. | A second creation that writes nothing below the directory is `unavailable`. Any other is visible in the directory's summary, and a deletion or a mode change conflicts with it. |
| `base_expired` used up a request ID. | The refusal is appended without the key. |
| A raised retention missed a generation whose successor was collected. | Collection uses the clock of the next generation that is left, at every version, and the leader filters the list of an old collector. |

- **Cost** (not measured), at version 1 only: the commits of a workspace are proposed one at a time, each after a round of the quorum. Concurrent creations of one empty directory
  do not merge.
- **Rejected:** Raising the base of a merged creation would make version 1 write its row, but a changed operation no longer matches the hash in its recorded result.
  Refusing each deletion of a directory that an overlapping run could have created would refuse ordinary consumers of a queue.

## What remains

**Under a leader of an earlier build,** all four symptoms remain. With an executor of an earlier build too, no fix is possible: new code then runs only in followers, which must apply what
the leader has appended. An empty directory that such a leader merged stays unprotected for the mounts that are open, under any later leader: the state after that commit is the same as
after one without the directory, so no check can tell them apart. `TestVersion1DeletesADirectoryThatAnotherCommitCreated` in `test/knownbugs` shows that, as an expected failure.

**Version 1 has no record** for the following, so a leader could only refuse every rebase, or every commit after the event:

- A rebase unpins its mount's commits, which are then collected after the retention. Nothing links the two mounts. An executor could keep the replaced mount open; that was not tried.
- `declare-lost` refuses no earlier mount.
- A commit that replaces a directory does not refuse later commits below it.

**At any version,** the `config` of 1e12859 replaces all kinds of rule, and its clients, which acknowledge no result, lose one with its reply.
Until version 2, `config` with a rule flag is refused, and `unmount --discard`, `rebase` and `checkpoint` of a mount with a pending commit exit 76 on a healthy cluster.
At version 1, a conflict that the executor finds, such as that of an undone replayed change, leaves its request ID unused (C19). `TestExecutorConflictLeavesItsKeyUnusedAtVersion1` in `test/upgrade` shows that, as an expected failure.
- **Closed by:** This build [sends and applies no commit below format version 3](../finalized-upgrades.md). A cluster of an older release keeps that release's bugs.
- **Test:** `TestStoppedDataOfEachReleaseOpens` in `test/upgrade`.
