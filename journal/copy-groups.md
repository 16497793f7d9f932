# Only one copy of a checkpoint commits

## Problem

A checkpoint copies uncommitted work to any number of mounts. The first design gave each changed path a change set, and asked storage about it before a merge.
Work leaves its path, though: renames, stashes, excluded files and Git refs each committed it twice, and matching files by their first chunk made independent files conflict.
That took 553 lines, and left five open bugs.

## Rule

The original and its resumed mounts are one copy group. Storage has a row for each commit of a group. A commit names the newest generation up to which its mount has all of them,
its epoch, and storage refuses it as `superseded` if a later row exists. The check is in the log entry that publishes the commit, after the lookup of its request key.
A rebase asks the same question after it has read the head. The executor then stores the reason in the mount's fence.

## Options

| option | result |
| --- | --- |
| Fence the original when a checkpoint is resumed. | Rejected: several attempts from one checkpoint are a main use. |
| A new table with a counter for each group. | Rejected: nothing says when its row can be deleted, and the checkpoints of earlier releases would have no evidence, so an upgrade by `drain --checkpoint` would fence every run. |
| The rows of change sets, with a generation as the epoch. | Chosen. An earlier release's change set is a group as it stands, its executors and ours see each other's commits, and collection already removes the rows. A mount without a checkpoint costs nothing. |

## Missing evidence

- After a lease has expired and the base is collected, the rows may be gone. A mount in a group then counts as superseded.
- At format version 3 storage does not check. A whole commit goes through if no other came after its epoch. Any other commit, and a merge or rebase, of a mount in a group is `unavailable` until version 4.
- An earlier release's commit was checked only by path, so it does not advance the epoch. A mount that made a partial commit of its checkpointed changes under that release is superseded by it.
- An executor that restarts from an older disk derives the group's ID from the mount's ID and a count that storage has.

## Leaving a group

A loser that passed `--accept-superseded` first left its group, so that salvaging it would not stop a healthy winner. But the winner of a `commit --path` could then merge its other checkpointed changes, which the loser had committed, and `union` had them twice.

Now a mount leaves its groups with its first commit without `--path`, because it then shares no work, and accepting leaves none. A healthy winner has left, and a partial one is superseded. The model keeps the work of a loser that accepts, which it used to drop.
