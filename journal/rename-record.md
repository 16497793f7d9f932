# Paths decide what is saved, and a rename record guards moves

## Problem

Exclude and regenerable rules leave files out of a commit. If a run moves a saved file there, only its deletion is saved.
Six files with 877 lines inferred such moves from inodes, access times, names and shared lines, and saved the targets. That missed moves, and it saved secrets:
with `.env` excluded, `mv .env.example .env; echo TOKEN=x > .env` was committed. Exact evidence does not help, because that is a move.

[A later decision](move-targets.md) adds copies of a deleted file as evidence, and checks all targets in one place.

## Exclude rules

A new excluded path is never saved, and a recorded move to one refuses the commit. `--save` and `--omit` decide.

| source of evidence | result |
| --- | --- |
| inodes | `sed -i … r; mv r old/r` and `sed … r > old/r; rm r` leave the same ones. |
| inotify on each saved directory | Not built: it makes a mount's cost grow with the tree, and an overlay adds upper directories at any time. |
| `FAN_RENAME` on the file system, or on each directory of a copy without root | Chosen. One group serves the process, and exists only while a mount has rules. |

The record follows directory entries, not inodes, so an editor may replace the file before or after the move. An event names handles, and a commit resolves only
those of renames that started at the name of a changed file. A gap makes each deletion's target unknown, and that refuses.

The first version dropped an event whose two directories were deleted and whose file was replaced before it was read. The model test failed on a loaded machine:
that breaks the chain of a later move. Such events now go to one bounded list that every record reads.

A second rename of a source once marked the first as a backup. But an overlay's `mkdir` over a deleted file is an exchange, so `mv data data.bak; mkdir data`
saved only the deletion. The second rename now counts only if it leads to an existing file.

A user has 128 fanotify groups by default, and a record that gets none has a permanent gap. Concurrent test suites held 121, nearly all for the detection of open files,
which kept one for the executor's life. That group is now closed after 100 to 200 ms without use. Sharing one group was not built: a group that reports handles refuses marks on some file systems.

Three other ways saved excluded or omitted content with exit 0:

| case | rule now | rejected |
| --- | --- | --- |
| `*.db` is excluded and `a.db-wal` exists, so the group was only partly covered and was saved | The rule for a database covers its logs. | Pruning logs by name would drop a `diary-journal` beside an excluded `diary`, so a database without a known extension is read for its header. |
| Upstream saved `.env`, and `rebase --merge union` or `--ours .` made the mount's secret a change of that file | It conflicts unless `--ours` names it. | Keeping the path excluded after the rebase needs a new state for each path. |
| `--omit token` for an ordinary file, which the flag does not cover | Refused. | Leaving the file out would give the flag a second meaning, and `--omit .` would save nothing. |

## Regenerable rules

Omitting only the paths that upstream also wrote, and saving the others with an old time, would need no evidence. A script built both results from two
concurrent builds in plain directories, and ran the tool again (one run each):

| tool | omit per path | omit all |
| --- | --- | --- |
| cargo, Ninja, Python | right | right |
| `npm install` of two versions of a package | `up to date`, and `require` throws a `TypeError` | right |

Upstream's version had left `lib.js` with the base's bytes, so the other version's `lib.js` was saved beside upstream's `index.js`. npm does not check a package's files.
So outputs are still omitted together, and the target of a recorded move is exempt. Saving it leaks nothing, so that needs no refusal.
After a gap the commit gets a precondition on the root, and so conflicts only where it would have omitted something.

## Cache directories

`CACHEDIR.TAG` needs no rule, so its mounts have no record, and `sed -i … r; mv r target/r` was omitted with the other outputs.

| option | result |
| --- | --- |
| Record in every mount | Not built. Each executor would hold a second of its user's 128 fanotify groups, and one on the copy backend would resolve every rename of the host's file system. A gap still needs one of the next rows. |
| Refuse a deletion beside omitted outputs | That refuses an ordinary cargo or Python run that deletes a source. |
| Omit per path, beside a deletion only | Chosen. The first table shows that it is right for these tools. It costs a second attempt where both sides built. |

Bytecode is still omitted: a saved `.pyc` of the old module matches upstream's edit of equal size within the same second. So are Ninja's logs, which override the time of a `restat` output.
A test showed that a saved target arrived without its `CACHEDIR.TAG`, which cargo does not write again, so a known move saves per path too.
A rebase drops the changes below an omitted directory, so it has the same exception.

## Tests

`TestRandomRenamesMatchTheModel` in `internal/executor/snapshot/renames` checks both kinds of mark. `TestRandomMovesLoseNoFile` in `test/writeback` adds rebases, resumes and commits of some paths.

## Refusals in ordinary work

Two mounts of one workspace each did one action to their own source file and ran the tool, and both committed without flags. A third mount then ran the tool and checked its result.
The actions were an edit, a deletion, a rename, `sed -i.bak`, a clean build and a `.env` made from its example; for npm also an upgrade, and for Git a stash and an amended commit, on branches.
The base had the tool's outputs. Each pair ran without rules, with the output directories excluded, and with them regenerable; the last two also excluded `*.bak` and `.env`.

| tool | commits | refused by 53cc2b5 | refused now |
| --- | --- | --- | --- |
| cargo | 66 | 1 | 1 |
| Python with pytest | 66 | 1 | 1 |
| npm | 78 | 1 | 1 |
| Git | 66 | 0 | 0 |
| `bench --profile agent`, 20 s at 6 runs a second | 135 runs | 1 rerun | 0 |

Each refusal of a tool is a true conflict: without rules, both sides created `.env`. The benchmark has no path rules, and its one rerun was not examined.
Both builds broke the same two npm cases: `node_modules/` was saved and then excluded, so an upgrade saved its changed files and not its new ones. Delete a directory when you exclude it.
No case restarted an executor, after which a deletion beside an excluded path is refused.

## Cost

Three alternating runs of the command, in milliseconds, on 32 cores at a load of 210, so ratios below two are noise.

| operation | 53cc2b5 | now |
| --- | --- | --- |
| commit of one edit under an exclude rule | 65, 69, 70 | 35, 43, 55 |
| commit of one deletion beside 20,000 excluded files | 622, 636, 777 | 78, 80, 106 |
| 10,000 renames in a mount under an exclude rule | 951, 1,418, 1,527 | 1,208, 1,224, 1,341 |
| commit of those renames | 630, 845, 993 | 816, 949, 1,011 |
| commit of a deletion and 2,000 files of a cache directory that upstream also wrote | 270, 428, 436 | 507, 516, 583 |

## A directory that an overlay is deleting

One run in CI lost 2 of 70 moves, each followed by `rmdir` of its source directory. The listener finds an event's mount by walking up from that directory, when it reads the event.
An overlay first moves a directory into its work directory, and deletes it there. In between, the directory exists and is below no mount's root, so the event was dropped as another program's.
A directory below a mount's `work/work` now belongs to that mount.

## Details

[The manual](../docs/path-rules.md) has the rules. These hold too:

- Under `--merge` upstream's version of a regenerable path wins a rebase, and a regenerable directory in which upstream wrote is not deleted.
  One in another deleted directory is deleted with it, and conflicts if upstream moved, `put` or named it there, if upstream wrote it in a commit that renamed or deleted such a file, or if it has the name or bytes of a file that upstream removed.
  It may also conflict if that commit removed over 256 outputs.
- The record passes through rebases and checkpoints. After a gap, a move whose old path exists again is an overwrite.
- The nearest path of `--save` and `--omit` decides. `--omit` of a file or new directory that would be saved anyway exits 1.
- In a cache directory without a record, `.pyc` files and Ninja's logs are not saved as stale.
