# The executor's local state

An executor must keep its mounts, each path's base, and any commit that it may have sent (I5) through a kill or a power
loss. Every fsync that this puts on a mount or a commit adds directly to the overhead of a run.

## Where the state lives

- **A file per mount, replaced atomically.** Two fsyncs (file and directory) for each update, none shared between mounts,
  and a mount that has saved 50,000 paths rewrites them all on each commit. Rejected on paper.
- **One Pebble database** (chosen). An update is one batch with only the changed paths, and concurrent updates share one
  fsync of the log. Pebble is in the binary anyway.

## Which writes wait for the disk

| write | waits | why that suffices |
| --- | --- | --- |
| new mount | yes, while the backend mounts | A run can write only after the reply. Recovery drops a record without a snapshot, and an empty snapshot without a record. |
| pending commit | yes, before it is sent | I5. |
| its result | no: with the next fsync, within 10 ms | If it is lost the commit is pending again, and storage repeats the result. The session syncs before a renewal acknowledges it. |
| withdrawal of a commit that never left | yes | Exit 75 promises that no restart sends it. |
| unmount | yes | The pin is released only after the record is gone. |

So a warm mount is one storage round trip, and a small commit is one local fsync and one round trip.

Each choice was undone by itself, and the builds ran alternately three times. The figures are the medians of 200 runs, in ms, from
`go test ./test/writeback -run XXX -bench RoundTrip -benchtime 200x`: 5 storage nodes and the executor on one otherwise idle
8-core AMD EPYC VM with one ext4 disk.

| build | mount | commit |
| --- | --- | --- |
| as chosen | 5.9, 6.2, 7.3 | 4.9, 4.8, 5.2 |
| the result waits for an fsync too | | 5.3, 5.1, 6.2 |
| the record is synced before the backend mounts | 6.1, 6.7, 7.5 | |
| the pending commit is not synced (breaks I5; a lower bound) | | 3.7, 4.5, 4.3 |

Deferring the result gains 0.4 to 1.1 ms. Overlapping the record's fsync gains 0.1 to 0.5 ms, which is within the drift between rounds.
I5 costs 0.3 to 1.1 ms. The same comparison on a shared machine at a load average above 100 varied threefold and showed nothing.
A CPU profile of 64 mounts that commit in a loop has no hot spot: a quarter is system calls, and the store's write is 8%.

## Pending commits are resolved on demand

A restarted executor could resend pending commits by itself. It does not: a commit that was persisted but never sent would
then land minutes after its run was killed, and perhaps after the supervisor had looked for it in `log`. It is resent when a
client asks about that mount. `status` is among those calls, because a kill within 10 ms of a reply would otherwise list
committed files as changed.

A result that its caller never received is stored, and the next `commit` reports it once. If files changed meanwhile, that
`commit` goes on and reports the newer generation, since exit 0 with the older one would claim that they were saved.

## What went wrong

- **An unmounted snapshot came back.** After a real power loss, an executor logged an unknown mount with changes. The first
  guess was a record that had not been synced yet, but a mount does not return before that fsync. The order can break at the other end: the
  record's deletion is synced, and the backend's rename is not. A deleted record now leaves a tombstone for 10 minutes, and
  the next start discards a snapshot that has one. That costs no further fsync. A test builds this state; the power loss was not repeated.
- **A full disk ended the process.** Pebble treats a failed log write as fatal. Checking for 32 MiB of free space before new work
  was not enough, because runs fill the same disk at any time. The fault suite found it. Such a write now waits for space (full-disk.md).

## A damaged base

A run may copy bytes of a damaged cache segment into any file, so the executor cannot tell which new bytes are sound. Over
a damaged base it refuses every commit, rebase and fork that has a chunk which the mount did not have before. Deletions, renames and
mode changes still commit. Refusing only the files whose own base is damaged was rejected: `cp` defeats it. The copy backend
is checked once, after it has copied, since later damage cannot reach it. A lazy mount is not checked, because it hashes every chunk that it serves.

Letting an eager mount commit content that did not come from its base would need to know what the run read. The kernel serves those reads without
the executor, and page-cache residency is no evidence, since pages are evicted. So that refusal stays.

Its code was `internal`, and every such result that the fault suite kept had this cause. We tried `unavailable`, so that a fault would always give a retryable code.
The suite then stalled: a client that resolves an unknown outcome repeats the commit while it gets exit 75, which may only mean that the executor is down.
The code is now `base_damaged`, which is not retryable.

## An old disk

Request and mount IDs are random, so a restored disk cannot reuse one. It can forget a commit. Its next commit of those paths then
conflicts with the forgotten one, and overwrites nothing. With `--merge union` a forgotten append is appended again; `--request-id` prevents that.

## One lifecycle

A mount's phase was spread over `isRemoved`, `isEnding`, `isCanceling`, `isUnmounting`, a nil instance and a recovery error. Two of those flags did the same job for two callers: they made a call without the lock wait for a removal.
They are now one enum in package `mount`, with the table and the lock. As a result, a renewal also waits for an ordinary unmount, and reports its result.

Recovery's steps and a mount's content stay in `executor`. They use the cache, the backend, the device server and the freezer, and an interface for those would have had one implementation and a dozen methods.
