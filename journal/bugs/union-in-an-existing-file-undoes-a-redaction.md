# A union in an existing file undoes the redaction of a moved file

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a limit of [an earlier fix](twice-edited-move-undid-deletions.md).
- **Trigger:** Two runs edit `a` and move it onto an existing empty file. Or they append their edits of it to an existing file, and move `a` elsewhere. If the edits share no line, the second `commit --merge union` exits 0 with both, including text that one side redacted.
- **Cause:** A commit records no renames. The target has neither the source's inode nor its content, and no common new line, so both edits count as independent insertions (X14).
- **Fix:** A non-empty file that both sides deleted conflicts whenever the content of any file is merged ([merges infer no moves](../merge-moves.md)).
- **Test:** `TestUnionInAnExistingFileRestoresNoRedactedLine` in `test/writeback`.
