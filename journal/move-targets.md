# A deleted source has targets, and a common deletion conflicts

## Problem

[The rename record](rename-record.md) took a missing event for proof that nothing had moved, and each filter had to remember to exempt targets.
Independent testers (models) lost a file with exit 0 through `cp` and `rm`, a long path, a move over an equal file, a merged kernel event, `--path`, and three pairs of choices.
[Merges](merge-moves.md) accepted a deletion on both sides, and then searched for moves, so two runs consumed one task and a deleted note returned.

## Rules

| rule | where |
| --- | --- |
| A deleted source's target is the path that the record names. Without one, it is each new or replaced file with its content. | `FindMoves`, `findCopies` |
| After all filters, a target is written, is a dependency, or refuses the commit. | `CheckMoveTargets` |
| A rebase keeps saved content that both sides have, unless `--deletions keep` is given. | `resolveLostContent` |
| A deletion on both sides conflicts. | one case of `MergeChange` |

The last rule made the search for conflicting moves needless. Equal deletions and moves no longer merge, which is the cost.

## Options

| option | result |
| --- | --- |
| Treat every record as a gap | An earlier prototype. It refuses each job that builds and runs `git rm`. |
| Match copies by content and time | The same prototype. It misses `cp`, and a move over an equal file of the same time, which only its inode shows. |
| Count every copy | A build's copy of a renamed source, or the many equal files of `node_modules`, would be saved and could conflict. One saved copy or recorded target suffices, and package directories have none. |
| Write an equal target, in place of a precondition | A merge would then take upstream's edit of it, and the moved content would be gone. |
| A gap for every chain of renames that ends without a file | Built first. A second tester showed that it refuses `git mv` followed by `git rm`, and a note that is claimed and then deleted. It is now a gap only if the chain ends at a left-out or unknown path, or where the kernel may have merged an event. |
| A gap after any error of `open_by_handle_at` but `ESTALE` | Built first. Ext4 gave `ENOMEM` 14 times in 600 short histories, apparently while it reuses a deleted directory's inode number. Such an event now goes to every record of the file system, which loses nothing and refuses nothing. |
| In a rebase, count any copy as content that a side has | Built first. A built copy of a source that the run then edited refused the rebase. Only sources and required outputs count. |

Not covered: a copy that is edited or re-encoded without a rename. It cannot be told from a build beside a deletion.

## Archives

`gzip -c a > dist/a.gz; rm a` [lost the file](bugs/converted-file-is-lost.md). Only the last option was built.

| option | result |
| --- | --- |
| Save every new output beside a deletion, as stale | It covers any conversion, but neither excluded paths nor a private checkout. Each job that deletes a note would store its whole build. |
| Count a deleted file that the run has opened | An agent reads each note that it deletes, and the record of reads slows every open. |
| Match names alone | It misses `tar`, and takes a build's `index.html.gz` for any deleted `index.html`. |
| **Decode the files that have an archive's extension** | A match is a proof, so no ordinary job is refused, and other outputs are not opened. The name decides only where the content is unknown. |

The standard library and the existing dependencies have no decoder for xz, and an encrypted file has none at all. The budget bounds the cost of a large excluded download.

`snapws commit` of one deletion after another commit, on an overlay with one storage node and three shared cores, in ms. Each range has six or more commits from at least two alternating runs.

| beside | before | with archives |
| --- | --- | --- |
| 10,000 outputs | 178-238 | 199-555 |
| 10,000 outputs that end in `.gz` | 240-337 | 281-407 |
| 10,000 excluded files | 42-59 | 35-48 |
| 10,000 excluded files that end in `.gz` | 39-46 | 111-129 |
| an excluded `.tgz` of 31 MB, which uses up the budget | 20-24 | 83-92 |

## Cost

`snapws commit` on overlay mounts, in ms: the median and range of nine commits, from three alternating runs. The machine was shared, at a load of 85 to 425, so ratios below two are within its noise.
The new build has other changes too.

| commit | 6d97976 | now |
| --- | --- | --- |
| one edit among 100 files | 37 (25-58) | 40 (25-59) |
| one deletion among 30,000 files | 33 (22-195) | 35 (29-138) |
| one deletion beside 20,000 excluded files | 25 (21-53) | 82 (68-94) |
| the same, if half of those have its size | 27 (23-48) | 176 (133-224) |
| one deletion beside 10,000 outputs | 372 (245-650) | 528 (465-830) |
| a move of 10,000 files | 554 (301-882) | 615 (534-758) |
| a note, beside 30,000 tracked files | 54 (25-106) | 52 (44-153) |
| a job on a branch, with 30,000 tracked files and 5,000 outputs | 196 (136-391) | 279 (255-322) |

The excluded rows are a real cost: such a commit lists the excluded directories, and hashes the files of the deleted one's size.
Listing their subdirectories with up to eight goroutines took a deletion beside 20,000 excluded files from 84, 82 and 81 ms to 43, 40 and 46 ms, on an idle machine of 32 cores. The processor time is the same.
In a profile, the decision of what is optional took 13 to 22 ms of processor time for 10,000 outputs, and the search for moves 40 to 50 ms for a move of 10,000 files.

## Tests

In `internal/executor/merge`, `TestRandomCommitsLoseNoCopyOfADeletedSource` and `TestRandomRebasesLoseNoContentThatBothSidesHave` follow each file through 3,000 seeded pairs of histories,
with copies, links, equal files, rotations, `--path` and choices. `TestRandomMergesConsumeEachTaskOnce` has 1,000. Four planted mistakes failed them.
They have no proposal or fork merge.
