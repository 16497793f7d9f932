# A move into an excluded directory refuses a commit although its target is deleted

- **Status:** fixed. Nothing was lost.
- **Found by:** an independent tester (a model), with random commands.
- **Trigger:** With `old/` excluded, a run executes `mv d old; rm old/a`. Or it moves a file there, rebases or resumes, and deletes it. The commit exits 1 and names `old/a`; `--omit old` resolves it.
- **Cause:** The target follows from the directory's rename or from a stored move. A capture does not read an excluded directory, so `mayHaveFile` in `changeset` assumed that the target existed.
- **Fix:** the capture looks that one path up. In an overlay's upper directory a missing name proves nothing below a renamed directory of the base, where only a whiteout does.
  The lookup follows the capture, so it counts only if the mount has recorded no rename since.
- **Test:** `TestDeletedTargetOfAnExcludedMoveIsADeletion` in `test/writeback`.
