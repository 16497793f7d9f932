# Some moves under an exclude or regenerable rule saved only their deletion

**Found by** an independent tester (a model). The commit exited 0 and listed the target under `skipped`.

| trigger, with one concurrent commit | cause |
| --- | --- |
| `sed -i.orig 1d r; mv r build/r` | `r.orig` counted as the move of `r`, so no edited target was sought. |
| `mv r build/r`, commit, `mv build/r dist/r` | A regenerable source was no source. |
| `mv r old/r`, `config --exclude old/`, and a rebase | The rebase recorded moves only under the old rules. |
| `echo x >> r; mv r build/r.1; echo new > r` | A source that existed again was recognized only by its saved bytes. |
| a move into a `CACHEDIR.TAG` directory and a rewrite, without rules | Inodes were tracked only under rules. |
| an edit, a rebase or resume, and then the move; or `commit --path` of one half of a move | The new mount had new inodes, and a saved deletion left no source. |

**Cause.** Exclude and regenerable rules each had their own inference, which started from bytes and times and used the inode as a late hint. [Two rounds of fixes](regenerable-rule-dropped-other-files.md) added cases to it.

**Fix.** One search serves both kinds of rule (`movesearch.go`), and the inode decides. Every mount knows the inodes of its saved files, and an overlay's redirect names a base file's source.
A rebase, a checkpoint and `commit --path` record all targets of moves, whatever the rules, and a new mount records the inodes that it gave them. Content is compared only for a deleted file whose inode is gone.

An output that moves out of a directory which the run rebuilt is still omitted, with its deletion. The property test found that a rebase could then drop the target alone; it now restores the source.

**Regression.** An independent tester (a model) found that this fix lost `r` after `cp r s; echo x >> r; mv r old/r`: the copy counted as the move and ended the search.
Equal content no longer ends the search for the inode, so such a commit also examines the excluded directories (cost not measured).
It does not end the search for a similar excluded file either. `cp r s; sed -i 1d r; mv r build/r` still looks like a rename and a build, so a concurrent commit omits that edit, as in 9f07e9e.

The tester also found two false conflicts between concurrent builds. `commit --path` retained a rotated output of which it selected neither path; it now leaves that move to a later commit.
And `sed -i.bak` saved an excluded backup in a regenerable directory; it now stays excluded. `TestConcurrentBuildsThatKeepBackupsDoNotConflict` shows both.

**Rejected.** Saving every regenerable file of a commit that deletes a source, with an old time, needs no inference. But it does nothing for exclude rules, it saves a part of a build beside upstream's,
possibly without its `CACHEDIR.TAG`, and a tool that reads no times would take those outputs for current. That would affect every run that deletes a file and builds.

**What cannot be told.** `sort r > t; mv t r; mv r build/r` and `sort r > t; mv t build/r; rm r` leave the same inodes, bytes and times, and the second is a build whose output must be omitted.
So a file that an editor replaced counts as moved only if its old path is deleted and it keeps more than half of its content. Likewise `mv a a.bak; echo new > a` is what `sed -i.bak` does, so that backup stays excluded.
An overlay records no source for a base file that is written before its first rename. Its access time, which a `noatime` mount leaves at the base's modification time, stands in for that.
If that time is set, or equals that of the output which the file replaces, the file looks like that output's rebuild, and needs its name or half of its content.
Telling those apart needs a record of each rename, which neither backend has.

**Cost.** A copy mount makes one `statx` call for each file, and a commit one for each changed file, also without rules. A rebase or resume with changed saved files captures the new mount once.
A commit or `status` that finds a saved file replaced now examines the excluded directories, as after a deletion.
With 20,000 excluded files that took 0.4 s in place of 0.02 to 0.1 s, and a copy mount of 20,000 files 1.0 s in place of 0.8 s (one run each, on a loaded machine).

**Tests.** `TestMovedFileStaysSaved`, `TestRandomMovesLoseNoFile` and `TestConcurrentBuildsThatMoveFilesDoNotConflict` in `test/writeback`.

**Closed** by [the rename record](../rename-record.md), which replaced this search. `TestMoveThatNoFileShowsIsRefused` has the cases that it could not tell.
A cache directory needs no rule, and so [has no record](../rename-record.md#cache-directories).
