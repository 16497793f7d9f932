# Moves of replaced and restored files saved only a deletion

**Found by** an independent tester (a model), with `old/` excluded, on both backends. Each commit exited 0. The last two rows came from reading the code.

| trigger | cause | fix |
| --- | --- | --- |
| `sed -i s/nomatch/y/ r; mv r old/r`, or `cp r old/r; rm r` | An equal excluded file needed the saved time, and the search for similar files skipped equal ones. | An equal file is a similar one. It ranks after the edited ones, since it may be a copy from before the edit. |
| Two similar files, replaced and moved; or one with an edited copy or a hard link | Each source took its most similar file, even one that another source had, and only that one. | `assignSimilarFiles` gives each source its own target, by name first. All covered files of that rank are saved. |
| `echo x >> r; mv r old/r; git checkout r`, or the rotation of a log that was saved empty | Only a path with changed content was a source. | So is a path with its saved content in another inode, whatever its time. A capture now records each file's ID. |
| A second such rotation, after a commit or a resume | The unchanged path kept the ID of the inode that had left. | A commit records the new inode first, and retains the moves that this hides. A resume clears the IDs of files that it takes from the base. |
| Over 64 replaced files of one stem, such as `*/result` | The search gave up. | It divides them by ever longer ends of their paths. |

The old search could also save a derived file in place of the moved one, as after `sed -i 5d r; mv r old/r; (cat old/r; echo secret) > old/a`. The name now decides that.

**Regressions.** An independent tester (a model) found that the first version guessed too much. An excluded file with the stem outranked an uncovered one, which saved a `.env` beside its renamed template: an uncovered file always wins again.
A backup displaced the moved file: its name is no evidence now. Every namesake of a deleted `LICENSE` was saved: only the best of a name is. A large equal copy counted as edited: hashes now decide.
An unchanged hard link to a file that Git rewrote was saved: it is omitted, since its bytes stay at the old path.

**A changed test.** `TestChangeDecisions` expected `cp a out; rm a` to save only the deletion. That leaves the same inodes, bytes and times as the first row's `sed`, so both are now saved.
An independent review (by a model) found the test as strict as before: it still compares exact decisions, and two new cases keep other excluded files out.

**Rejected.** Telling a move from a copy by birth and change times. Consecutive commands often share one tick of the file clock, so the result would vary from run to run.

**Not covered.** `ln r s; sed -i 1d r; mv r old/r` looks like `mv r s; sed 1d s > old/r`, whose output must stay excluded, so the inode at `s` counts as the move.
Likewise an edited copy under no rule counts as the move. `TestAmbiguousMoveIsLost` shows both, as expected failures.
Those and the other [cases that cannot be told](moves-under-path-rules-are-missed.md) remain. A restored output or file of a Git directory is no source, because its tool rewrites it with equal content.

**Cost.** An excluded copy of a file that the run deleted is saved, and so is each equally likely file that was derived from it. A capture makes one `statx` call for each file that it reads.
Each commit walks the scanned files in memory. One that finds a restored file examines the excluded directories, and makes one more synced write. Not measured.

**Tests.** `TestOnlyMovedFilesAreSavedAtCoveredPaths`, which also has the files that must stay excluded, and `TestManyReplacedFilesOfOneNameAreSaved` in `test/writeback`.
