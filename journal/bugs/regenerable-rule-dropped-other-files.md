# The rule for regenerable files dropped files that were no outputs

**Found by** an independent tester (a model), in four cases of plain use.

| how it showed | cause | fix |
| --- | --- | --- |
| `mv results.csv build/` and any concurrent commit: exit 0, and the file was in no generation. | The target was omitted as a stale output, and the deletion of its source was saved. | The target of a move from a path that is not regenerable is saved, and conflicts like any file. |
| `put` of a regenerable path on an old base exited 0 and saved nothing. | The same omission. | Likewise. |
| After storage omitted a new `__pycache__`, a rebase conflicted on the next file in it. | Omitted paths count as saved, so the head seemed to have deleted them. | The rebase drops such a change, and lists it. |
| After storage omitted the replacement of a directory by a file, deleting that file made every commit `invalid_argument`. | Storage still had the directory's children. | The commit repeats their omitted deletions. |

**First attempt.** A second test of the fix, by the same tester, found that it let a plain rebase drop a new SQLite file in an omitted directory, because the merger knew groups only by name.
It also missed moves of atomic groups, moves onto an existing output, a rebase after the move, and `commit --path` of the target alone. All five are now handled, and such a file restores its omitted directories.

**Second attempt.** Another tester found that a saved output left its directory's deletions omitted, which made the delta invalid, and that bytecode or a rebuilt page counted as the move of a similar deleted file.
Those are fixed, equal bytes count at any time, and inodes are tracked under regenerable rules.
A rotation at first needed only equal bytes and time, which a third tester showed to match a build's `cp -p`; it now needs the inode too. [The inode now decides](moves-under-path-rules-are-missed.md).

**Rejected.** Omitting no new output of a commit that deletes a file needs no heuristic, but two runs that build at once would then conflict whenever one deletes a source. Restoring the omitted directory for every file in the rebase. Its `CACHEDIR.TAG` was omitted too, so its files would then be saved as sources.

**Cost.** A commit that deletes a file and adds regenerable ones compares their first chunks, as under exclude rules. Not measured.
A moved file that was also rewritten by more than half is recognized only where the backend knows its inode.

**Test.** `TestOnlyOutputsAreOmitted` in `test/writeback`.
