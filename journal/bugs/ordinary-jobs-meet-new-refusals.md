# Ordinary jobs met new refusals

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** Six jobs were refused, among them `git mv` followed by `git rm`, the renaming and deletion of a branch, and `git rm` of the last tracked note.
- **Cause:** Every chain of renames that ended without a file counted as a gap in the record, and the checks of shared files took deliberate removals for the work of Git.
- **Fix:** Such a chain is a gap only at a left-out or unknown path, and a deliberate removal is saved.
- **Test:** `TestDeliberateRemovalOfATrackedNoteIsSaved` in `test/writeback`, and `TestRenamesThatEndWithoutAFileAreReported`.
