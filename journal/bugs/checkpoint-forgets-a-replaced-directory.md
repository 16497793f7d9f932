# A checkpoint forgot that a directory was replaced with equal content

**Found by** an independent tester (a model). After `cp -a d t; rm -r d; mv t d` and a checkpoint, an edit in `d` conflicted with upstream's change there in the original, and committed in the resumed mount (CP4).

**Cause.** The checkpoint recorded the identity only of directories that had a change.

**Fix.** It examines every directory of a copy, and every directory in an overlay's upper layer.

**Cost.** One `statx` call for each of those in each checkpoint. Not measured.

**Test.** `TestCheckpointKeepsAReplacementOfEqualContent` in `test/writeback`.
