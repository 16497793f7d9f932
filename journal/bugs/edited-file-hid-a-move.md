# An edited file at a moved file's path hid the move

**Found by** an independent tester (a model), on the overlay backend. After `echo edit >> draft`, a commit, and `mv report old/report; mv draft report` with `old/` excluded,
the next commit exited 0 without `old/report`. With regenerable targets, the first commit was unnecessary.

**Cause.** `isInPlace` took any copied-up file with one link for the saved file of its path, so `report` was no source.

**Fix.** Such a file must not have the ID or the base time of another saved file.

**Failed attempt.** Requiring the path's own time made `cp -p r build/o; touch r` a move, and so a conflict. A touched file in the source's place therefore still hides a move onto an output (`TestAmbiguousMoveIsLost`).

**Not covered.** If a source and an output had one time in the base, and the run writes both in place, moves the source among the outputs and the output to the source's path, that still looks like a rotated output.

**Cost.** None known.

**Test.** `TestMovedFileIsSavedBesideOtherEditedFiles` in `test/writeback`.
