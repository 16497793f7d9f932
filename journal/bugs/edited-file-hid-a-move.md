# An edited file at a moved file's path hid the move

**Found by** an independent tester (a model), on the overlay backend. After `echo edit >> draft`, a commit, and `mv report old/report; mv draft report` with `old/` excluded,
the next commit exited 0 without `old/report`. With regenerable targets, the first commit was unnecessary.

**Cause.** `isInPlace` took any copied-up file with one link for the saved file of its path, so `report` was no source.

**Fix.** Such a file must have that path's time in the base, and not the ID of another saved file. A file that was only touched needs that time only if another saved file with its content was changed or deleted.

**Failed attempt.** Rejecting only the times of other saved files avoided some conflicts, but lost `r` after `echo x >> r; mv r build/o; touch q; mv q r`. An independent tester (a model) found that.

**Not covered.** If a source and an output had one time in the base, and the run writes both in place, moves the source among the outputs and the output to the source's path, that still looks like a rotated output.

**Cost.** A file that a run edits in place and touches counts as replaced. The commit then examines the excluded directories (not measured), and [an output can conflict](rebuilt-output-conflicts-as-a-move.md) as after `sed -i`.

**Test.** `TestMovedFileIsSavedBesideOtherEditedFiles` in `test/writeback`.
