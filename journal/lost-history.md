# Mounts after storage has lost commits

## Problem

After `declare-lost` or a restore, a mount can hold the only copy of a commit that it counts as saved. The first design searched storage for the mount's own commits, and kept lists of the paths
that they had changed, so that a rebase could conflict on exactly those. Each kind of rebase hid some, and an executor that had not heard of the loss deleted the files at `unmount`.

## Rule

What survives is a prefix of the history. So one question decides: does storage have the ID of the newest generation that the mount ever showed or committed?
A mount stores its cluster epoch, and asks once for each new one. The answer no fences it as `history_lost`. A mount of an earlier release has no such ID, and is fenced.
The executor asks in the background, because a loss ends every pin. Collection [keeps the IDs](bugs/collected-commit-is-reported-as-possibly-lost.md) for one that is down.

A readmitted mount without commits or a live rebase pins its base again, and goes on. One with commits needs a rebase: a new pin would count them as another mount's.

## Unmount

| option | result |
| --- | --- |
| Ask storage, and refuse without an answer. | Rejected: every run that ends during an outage would leave its mount. |
| Let each backend keep the files of every unmount until the next renewal. | Not built: it holds disk space on the hot path, and needs a state between mounted and deleted in each backend. |
| Ask storage, and without an answer copy the changed files into the data directory. | Chosen. Only an outage pays for the copy. Each unmount of a mount that has committed costs one linearizable read. |
| As before, but count a commit that was accepted within the last second as the answer. | Removed: storage can fail in that second, and the test of an unmount during an outage did exactly that. |

No option protects a commit that is lost after storage has confirmed it to the unmount. That is the cost of `declare-lost`.
A retained mount whose history is lost is mounted again in the executor's data directory, so the ordinary commands save or discard it. A path beside its former directory was tried first, but its parent may be gone.

## Cost

The `unmount` phase of `snapws run`, as the median of 60 runs that alternated with release 53cc2b5, on three storage nodes and a 32-core VM at a load of about 400:

| round | release, after a commit | now, after a commit | release, no commit | now, no commit |
| --- | --- | --- | --- | --- |
| 1 | 264 ms | 270 ms | 299 ms | 294 ms |
| 2 | 872 ms | 792 ms | 790 ms | 802 ms |

The load hides the added read, so this is only an upper bound. It was not measured on an idle machine.

## Forks

The outcome of `commit --to-fork` has the fork's ID. After a loss, its repeat is `not_found` if that ID is gone, because a deleted fork and a lost one look the same, and creating a purged one again would be a leak.
