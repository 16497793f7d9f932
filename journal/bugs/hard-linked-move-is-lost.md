# An edited, hard-linked and moved file was lost

**Found by** an independent tester (a model). On the overlay backend, after `echo x >> r; ln r old/a; mv r old/b; echo new > r` with `old/` excluded or regenerable, the commit exited 0 without either name.

**Cause.** `FindFileOrigin` recognized a copied-up file only if it had one link, so that `ln r build/copy` would not count as a move.

**Fix.** Every path of a copied-up inode is a possible target. `removeHardLinks` then drops those of an inode that is still at its saved path, and the covered ones of an inode that is saved elsewhere.

**Regression and gap.** An independent tester (a model) found both. A rebuilt output with a hard link counted as the move of a deleted file of its name, whatever their times: that file's time must now match.
And an output to which the moved file was linked counted as the inode's saved path: that stays open, as `TestAmbiguousMoveIsLost` shows. An attempt by times made a linked output the move of any replaced source.

**Cost.** A commit that finds such a target walks the scanned upper directory once more, in memory. Not measured.

**Tests.** The `linked` cases of `TestMovedFileStaysSaved` in `test/writeback`. `TestConcurrentBuildsThatMoveFilesDoNotConflict` and `TestRewrittenOutputIsNoMove` have the links that must not count as moves.
