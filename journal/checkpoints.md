# Checkpoints, and mounts that end by themselves

## Problem

An unfinished run could not leave its executor. `commit --to-fork` saves its files but forgets the base, so copying the fork back reverts a teammate's commit where no conflict check sees it.
A dead orchestrator left its mounts and pins for good. A cancelled asyncio task left a mount at a path that nobody knew.

## What a checkpoint is

| option | why, or why not |
| --- | --- |
| A hidden fork with the mount's tree | Not built. A parent needs a stage, so it takes three log entries, and `commit --to-fork` measured 8.4 ms against a commit's 4.4 ([shared-bases.md](shared-bases.md)). A fork of a fourth-level fork copies rows, and one of a generation from before version 2 copies all of them. The commit state, with the ancestors of merged files, has no place in the tree. |
| A nameless workspace that holds only chunks and one description, with a fork's base pin | Chosen. One log entry for a small one. Import, `verify`, backups and erasing work on it unchanged. Storage never reads the description, so a new field of the commit state is inherited without a change here. |

The price: storage cannot check that a chunk which the checkpoint omits is in a pinned generation. The executor decides that with the code that finds a commit's sources,
and `TestDrainedRunsGoOnElsewhere` collects with a retention of 1 ms before it resumes.

Five small files take 7.5 to 8.6 ms against a commit's 7.7 to 8.2 (medians of three alternating series of 300, at a load average above 125). Both have one fsync on the executor and one log entry.
50 runs with 20 MB each were drained in 2.5 s, without early uploads.

A later checkpoint references the packs of the previous one, which the catalog counts. If that one is gone, storage answers `upload_expired`, and all is uploaded again.

## Whose commits are whose

Preconditions ignore a mount's own commits, by the writer on each row. A resumed mount cannot take the original's writer: the original may go on, and a best-of-N has N resumed mounts.
So it has its own, and a list of (writer, last generation) that count as its own. No row changes, because `other_generation` is read only by its writer and by that writer's heirs.

## Committing a change once

Storage refuses a verbatim copy as stale, but a union would append the same lines again, in a commit or in a rebase.

| option | why, or why not |
| --- | --- |
| Refuse every merge with a commit of the same family of mounts | Two attempts from one clean checkpoint that each append to a log would conflict after their next checkpoint. |
| A record for each committed path, checked in apply | It needs staging and publication of its own for large commits, and a rebase would still double the lines in the mount. |
| An ID for the changes that a checkpoint saw first, one record for each (ID, generation), and a read before each merge | Chosen. A mount without checkpoints pays nothing. The merged commit is conditional on the head that was read before the check, so no commit slips between. |

- Append chains predict content instead of naming a generation, so a commit with such an ID does not join one.
- The original stores the IDs before the checkpoint exists. With random IDs, an executor restored from an older disk forgot them, and a union doubled lines.
  Refusing its commits with `base_expired` would not help: the rebase that follows merges too. So IDs are numbered, storage records each mount's last number, and a restarted
  executor reads it once. Every change then counts as a member of each forgotten set, which can only add conflicts.
- Whether a recorded generation changed a path is read from its rows. Once it is collected, every changed path of the set conflicts.

## Directories

A replaced directory is recognized by its inode, which means nothing on another executor. The description says where each saved directory was, and the resumed mount reads the new IDs from a capture.
That needs the published snapshot, so the record is marked until the commit state is stored, and recovery discards a marked mount. The first version left that to the tombstone, which does not unmount an overlay.

## TTLs

The deadline is in memory, on a clock that advances only while the executor ticks: a stored deadline would cost an fsync for each renewal, and expire every mount after an outage of the executor.
An expiry first tries to unmount, which finds the users and the changes, and only then makes a checkpoint. So a run that is alive causes none.

`cleanup` cannot know whether a renewer is alive, so it spares every mount within its TTL.

Python's blocking `mount` cannot know that a `with` follows. Giving every mount a TTL would end the mounts of scripts that exit on purpose, so `__enter__` adds it, for one more call and fsync. `async with` and `run` send it with the mount.

## Cancellation

An unmount after a cancelled mount can overtake it. `CancelMount` names the call's request ID, which the executor remembers, so the order does not matter.
anyio cancels every wait of a cancelled task, so the Python client runs its clean-up in a step that absorbs cancellations and polls the socket itself. It needs no import of anyio, and spins the loop for those milliseconds.

## Measurements

On a shared 32-core AMD EPYC VM at a load average of 90 to 140, with three storage nodes on loopback. Run each with `go test -tags integration ./test/writeback -v` and the flags below.

| flags | result |
| --- | --- |
| `-run DrainedRuns -drained-runs 50 -drained-bytes 20000000` | 50 runs with 20 MB of random changes each are drained in 2.5 s (one run). After the executor is destroyed, each commits or conflicts elsewhere as it would have. |
| `-run '^$' -bench 'Checkpoint$' -benchtime 300x -count 3` | Five small files: the median checkpoint takes 7.5 to 8.6 ms, and the median commit 7.7 to 8.2 ms. |

## Details

[The manual](../docs/checkpoints.md) has the rules. These hold too:

- A checkpoint uploads only the chunks that neither the mount's generation, its commits nor its previous checkpoint has.
  After a restart of the executor, the first one uploads the others again.
- A checkpoint's `generation` is the one that the mount pins, which a live rebase does not change.
  An overlay that resumes it keeps the holes of changed files, and the links among them.
- A commit with `--accept-superseded` supersedes a winner that has committed only with `--path`.
- In a drain, a mount without changes gets no checkpoint, and fails with `history_lost` if storage may have lost its commit.
- The clean-up of a cancelled call takes at most 5 s a call, and does not wait for an executor that has been silent for 2 s.
  After `--timeout` or the deadline of a Go context, its calls share 5 s, or 1 s if the executor is silent, and each later one is only sent.
  The executor completes them without the caller.
