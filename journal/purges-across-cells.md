# What a purge must know about other cells

## Problem

Testers got an empty `remaining` beside the content in five ways: after a [failed merge](bugs/purge-misses-unmerged-fork.md), a [failed fork](bugs/purge-misses-failed-fork.md),
an [expired source](bugs/purge-of-fork-leaves-expired-source.md), a [lost generation](bugs/purge-omits-fork-of-lost-generation.md) and a [reused name](bugs/purge-omits-fork-of-recreated-workspace.md).
A purge erased only where a record said that the content was. Records were written when a transfer succeeded, and trusted after the source's cell had lost its history.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Which cells erase? | Those with a record, written by an extra log entry before each fork. That adds a round to every fork, and the forks of older executors still have none. | All. A refused fork of one log entry needs nothing else. |
| How is an unfinished fork found? | Waiting for every open import of the cell, which an unrelated one delays for hours. | Its first batch has its ancestry, so it is a descendant like any other. |
| Which sources erase for a fork? | All ancestors. Each purge of a fork would rewrite its template's packs. | Those that a merge was opened on. |
| Which generation numbers are trusted? | Comparing log indexes with the fence. A lost entry can have a higher index than the fence. | Those recorded in the current cluster epoch, or of a fork that is stored in the source's cell. |

## Evidence

`TestEmptyRemainingMeansThatNoCellHasTheContent` runs forks, failed forks and merges, expiry and losses in three cells, and searches the replicated state for each purged token. 2,000 seeds pass.
It has no packs, logs or caches, which the tests in `test/cells` search. Of its 24 default seeds, 6 fail without the mark of a merge, 3 without a stage's ancestry, and 1 without the match by name.
None fails without the check of the epoch, so that has its own test. The model also found that [`remaining` could stay non-empty](bugs/lost-purge-keeps-remaining-from-emptying.md).

`TestEmptyRemainingMeansThatNoFileOfThreeCellsHasTheContent` does the same on real nodes, with restores from backups, and searches every file and a new backup.
One of its first four histories found [a sixth way](bugs/purge-of-a-lost-fork-left-its-uploads.md). After that fix, 12 pass.

## Cost

Two cells of one node each, the copy backend and a busy machine, in three alternating runs. Times are in milliseconds, with the command line's start.

| command | 6d97976 | this build |
| --- | --- | --- |
| `delete --purge` of an empty workspace, until `remaining` is empty | 4,524, 1,040, 1,065 | 5,093, 5,152, 821 |
| `fork` of 30,000 files into another cell | 1,291, 912, 968 | 1,003, 1,137, 1,149 |

The purge takes either about 1 s or about 5 s in both builds, and three runs do not show a difference.
