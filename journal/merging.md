# Merging on the executor

Storage refuses every stale write and never merges content. With 150 writers that append to one file, the executor must
merge without losing a line and without a retry storm.

## Blind retries or reservations

`go test ./test/writeback -v -run Appending` has 150 writers append to one file from one base, with 3 storage nodes and 2 executors.
For blind retries, the call that waits for the reservation was replaced by a plain read of the head.

The builds ran alternately on one otherwise idle 8-core AMD EPYC VM.

| build | seconds | attempts |
| --- | --- | --- |
| blind retries | 2.42, 2.54, 2.33 | 7,085, 7,375, 7,297 |
| reservations (chosen) | 0.68, 0.79, 0.75 | 299 each time |
| reservations, without the fsync of the pending commit (breaks I5) | 0.65, 0.74, 0.68 | 299 each time |

With `-writers 1500`, reservations took 9.3 s and 2,999 attempts (one run).

A reservation is serial, so everything that does not need the head happens before it: the capture, reading both own sides of each
contended file, and encoding the other files. The reply to `Reserve` carries the head's entries and inline chunks. The commit
names the head as its base and ends the reservation, so a reservation has no other request. Chunks that the head's file already has are not sent.

A writer reserves all of its changed files and not only those that conflicted. Otherwise another of them could change before
its reservation and cost a third attempt. Directories are left out: every writer may create `notes/`, and storage merges that.

The executor's fsync of the pending commit is inside the reservation, and the guess was that it is a third of it. It could move out: persist
only the request ID before the reservation, and after a crash have storage either return that ID's result or refuse it for good. The third row bounds the gain
at 5 to 10%, which does not pay for a second recovery path, so it was not built.

## The ancestor of a second merge

After a merge, storage has lines that the mount lacks. There are three candidates for the next merge's ancestor:

- **The mount's base**: the first append looks new again, and is duplicated.
- **The merged result**: the other writers' lines look deleted here, and are dropped.
- **What the mount captured last time** (chosen). Storage never received those bytes, so the executor stores them with the commit's result.

The path's base does not advance, so a plain commit of it conflicts. A merging commit knows that and skips the first attempt.

Content that storage took verbatim is not stored locally, because the mount pins that generation, and a copy would double the local
writes of every commit. The price is one case: if the lease expired, the generation was collected and the file was changed on both
sides again, a rebase needs `--ours` or `--theirs`.

## Rebase compares content

A commit conflicts on history: a change and its revert still count. A rebase conflicts only where the head differs from what
the mount last saved. It then works after the base was collected, and taking our side over equal content loses nothing.

## What went wrong

- **A staged commit lost its reservation.** The leader ends a reservation with the commit's first log entry, but a stage takes several
  to publish. The next writer could then change the contended file and get the stage refused, each time. Found by reading the leader's code.
  A staged commit now names no reservation and releases it afterwards. A 5,000-file merge amid 8 appending writers is a test.
- **A skipped directory has no row.** If upstream deletes `p`, our `p/__pycache__` is skipped and counts as saved. A later file in it
  would name a parent that storage never had, which is an invalid delta and not a conflict. A commit now writes such parents again.
- **A read-only SQLite query is not read-only.** `sqlite3 -readonly` on a database in WAL mode leaves a `-shm` file and an empty `-wal`,
  which would make two readers conflict. Like a refreshed `.git/index`, they count only together with another change of their group.

## Checks

Two seeded tests run on real processes (`-seeds N`). One compares the head's lines with a model after each of 40 steps of
repeated union merges and rebases from three mounts. The other swaps files and directories at random and checks that no accepted merge
or rebase loses either side. They passed 25 and 30 seeds on the overlay backend.

## Against etcd

`go test ./test/peers -run XXX -bench 'Writers/(snapws|etcd)' -benchtime 1x` on the same idle VM, with 5 storage nodes and an 80,000-file
workspace. Each figure is the median of three, with the range.

| | snapws | etcd, bare compare-and-swap |
| --- | --- | --- |
| 150 writers on one file, ms | 661 (654 to 889), at most 2 attempts | 2,383 (2,082 to 2,546), at most 133 attempts |
| 1,500 writers on one file, ms | 13,412 (11,495 to 14,969), at most 2 attempts | not run |
| 150 writers on their own files, commits a second | 2,815 (2,717 to 2,816) | 6,533 (5,501 to 6,933) |
| 1 writer, commits a second | 164 (159 to 172) | 366 (331 to 395) |

A reservation takes twice as long at 1,500 writers as at 150. The file grows with each round and its one chunk is sent whole in both directions,
which may explain that; it was not profiled. Amid 150 appending writers, a 10,000-file commit took 1,456 ms against 1,102 idle, and another
workspace's p99 was 49 ms against 29.

## Third attempts

Two attempts hold only while the leader stays and holders keep their reservations. Two runs showed a third:

- One of six rounds of 1,500 writers, at commit ef204b8. The cause was not recorded. Reading the code found one: a sender that gave up on a slow
  proposal ended its reservation while its entry was still in the log, so the next writer merged against a stale head. The reservation now lasts until the entry is applied.
- `TestAppendingWritersNeedTwoAttempts` under the race detector, with eight test packages on eight cores: 308 attempts for 150 writers. The logs show two
  elections from CPU starvation, and the queue is the leader's soft state. The test is unchanged; CI now runs fewer packages at once.

## A second change of leader

A call without a deadline gives up once storage has been unavailable for 10 s, counted from its first failure. A queued commit that failed over once, and
then waited that long on the new leader, gave up at the next change. The count now restarts after an attempt that outlasted a poll while other nodes
reported a leader. An attempt that timed out or never connected does not restart it, or an executor that cannot reach the leader would wait forever.

## Details

[The manual](../docs/conflicts.md) has the rules. These hold too:

- A precondition's path is resolved in what the mount last saved, or else its base. It covers each symbolic link on the way or below it, and what that leads to.
  It need not exist, and a link that another commit puts on its way is a change.
- A byte order mark belongs to no line. The side that added or removed it decides.
- Regenerable files and Git directories are exempt from the conflict on a file that both sides deleted.
- In a rebase, a file or link in place of a directory that `--ours` would create again is a conflict of its own.
  An atomic group or a replaced directory is taken from one side as a whole, except for Git directories.
  A choice for a path below a replaced directory is a conflict on that directory, unless the choices cover every change that would be dropped.
  A directory that the run created again with equal content counts as replaced from its first change, also after a commit. A rebase before that change ends this.
- Empty and regenerable files, Git directories, and files whose content remains at a new path need no `--deletions`.
