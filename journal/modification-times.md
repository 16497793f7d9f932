# Modification times and stale outputs

## Problem

The first release dropped a change of time alone, gave directories no time, and merged commits path by path whatever their times.
On real processes, with both backends:

- A stamp file never advanced, so `make` repeated its recipe in every run.
- One run edited `input`, and a moment later another ran `make`, cargo or Python on the old one. Both committed, in either order,
  and later runs took the output for current.
- After a merge of two edits of one size within one second, upstream's `.pyc` passed for the merged module.

## Saving a time without a conflict

| option | verdict |
| --- | --- |
| An ordinary row | Every `touch` would conflict with an edit, and trip preconditions. |
| A second table of times | Every manifest read would merge two tables, and collection and forks would need a second path. |
| **A row that repeats the last change of content** | Readers and collection see a normal version. The conflict check reads one more field. Chosen. |

The hard case is a stage, whose rows are written before its generation is known, and which used to fail if a direct commit touched
one of its paths. A time now moves the staged row above itself, or removes a staged time. The first version lost the guard of a staged
directory creation when it also saved a later time, so a concurrent `rmdir` would not have conflicted; such a row now guards too.

A mount's base for a path does not advance when it saves a time. It therefore does not matter whether the executor learns that the time was
omitted, and the list of omitted times can be bounded.

A directory's time is a new field, outside the plain digest and inside the keyed one. Executors of the first release refuse a directory with
`modified_ns`, and verify the plain digest, so either other choice would have broken them when the version rose.

## Stale outputs

Times alone cannot solve it. If run A writes X and run B then writes Y, then Y may have been built from the old X, or X from the old Y.
The first needs X newer than Y, the second the reverse, and the two commits look the same. Something must say which file is the output:
a rule, `CACHEDIR.TAG`, or the Makefile. Guessing from "new file" or from `.gitignore` was rejected without a trial: one wrong guess makes an output
newer than a source where the times had been right. For the same reason an unknown Makefile target counts as a source.

| option for the later commit | cost |
| --- | --- |
| Conflict | A rerun for nearly every concurrent Python run. |
| The executor sends a precondition on the root, and repeats the commit without its outputs | A second round trip for the same runs. |
| **Storage omits the outputs and advances the sources in the same log entry** | A few fields in the workspace record. Chosen. |

Only the last was built. Make targets are not regenerable, so their content is kept and only backdated, and only if a prerequisite changed;
otherwise a stamp file would never advance in a busy workspace. At first storage advanced only a commit's sources, which made the commit's own
outputs look stale. Ranks now move both and keep their order.

The whole-second rule is limited to `.py` files. Applied to every file,
it would move a counter that is committed 100 times a second 100 seconds into the future each second.

## Other tools

Ninja, and so CMake and Meson, needs no parser: it rebuilds an output whose entry in `.ninja_log` is missing or older than an input. Making that log regenerable omits it from a late
commit, and advances later sources beyond it. `.tsbuildinfo` is backdated instead: it holds the hashes of the sources behind the saved outputs, so an older copy could vouch for the wrong ones.
Object files are outputs whichever script compiles them.

Three rules for all other files were examined on paper. Each is wrong for a history that has the same commits as one for which it is right.

| rule for two concurrently changed files | right if | wrong if |
| --- | --- | --- |
| A new file is the older. | It is the output of a first build. | It is a source that the other's glob did not see. |
| The one that was newer in the base stays newer. | A run rebuilds a stale output. | A run edits a second source and rebuilds a current output. |
| The first file that a run writes is the newer. | A run edits and then builds. | A run only builds, and the other edits two sources. |

Recording what each run reads does not decide it either, since most runs search the whole tree.

## Ordinary traffic

`go test ./test/writeback -v -run TestToolTraffic -runs 1000`, and the same with `SNAPWS_TEST_BINARY` naming the first release. Three storage nodes and two
executors on one machine, overlay backend, one execution of each.

The workspace is a Git repository with 50 Python modules and 50 make targets. Four runs at a time mount one generation, work, and commit in turn.
30% only run `make`, Python and `git status`; 15% also add a note; 15% only edit a source; 40% edit one and then run the tools. About 700 runs thus have
something to save. A run that conflicts is executed again. Round trips are the `open_mount` and `commit` results of the leader, and the `Reserve`, `ReadEntries` and
`LookupRequest` calls; manifest and chunk reads are not counted. A stale run is one in which an output or imported value differed from its source after `make`.

| case | build | conflicts | generations | round trips | stale runs |
| --- | --- | --- | --- | --- | --- |
| default rules | first release | 323 | 730 | 2,376 | 0 |
| | now | 157 | 750 | 2,182 | 0 |
| `out/` regenerable | first release | 323 | 730 | 2,376 | 0 |
| | now | 7 | 759 | 1,990 | 0 |
| `out/` regenerable, `--merge text` | first release | 7 | 727 | 2,345 | 174 |
| | now | 7 | 759 | 2,004 | 0 |

- With default rules, the 150 additional conflicts are on `out/`: several runs rebuild a target that an earlier edit left stale. P3 refuses those even if their bytes are equal.
- There are 20 to 32 more generations. The likely cause is runs that only use the tools, and save outputs that an earlier commit had to omit; I did not trace them.
- In one early execution of 40 runs, one run was stale. The workload then let a run edit a module, keep its size, and import it, which Python misses in any directory
  if the second is also equal. Such a run now removes that module's bytecode. I did not confirm that this was the cause.

## Details

[The manual](../docs/times.md) has the rules. These hold too:

- A commit lists at most 1,024 yielded times under `skipped`. A rebase drops later changes of omitted paths.
- The new time of an incoming file is not a change. It is saved only by a commit that also saves outputs, which may predate the rebase.
