# A fork's merge conflicts with its own skipped checkout

**Symptom.** The source has a private checkout. A first merge moves `main`. The fork's own checkout then moves to `fix`, and a second merge skips that. After one more commit to `fix`, the third merge conflicts on `.git`.
One mount would save all three. Nothing is lost, and the source is unchanged.

**Cause.** A fork records only its last merged generation. The merge finds what that one skipped by comparing it with the source generation, from which `main` has moved, and so takes the checkout for saved.

**Why it stayed open.** The checkout that the merges last saved is in no recorded generation. Taking the head's would overwrite other commits' edits of tracked files. A fix needs a second mark, which pins another generation.

## Review

A model that did not write the code checked the argument. **User space can fix this, but not with a small change.** The fork's record would need a second pinned generation, which changes how the log is applied and what is collected.
Guessing from the head could overwrite another commit's edits. The bug only refuses a merge, so it stays.

## Closed

[No merge skips a checkout any more](../fork-merges.md), so no second mark is needed. The second merge is refused until the fork is back on the workspace's branch. `TestLaterForkMerges` in `test/writeback`.
