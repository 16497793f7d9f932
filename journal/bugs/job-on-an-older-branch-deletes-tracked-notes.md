# A job on an older branch deleted the workspace's tracked notes

- **Status:** fixed.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** The switch removed a shared file that only the newer branch tracks, and the commit saved that deletion with exit 0. Git still had the note.
- **Cause:** The check of shared files accepted a deletion unless a moved branch had the path.
- **Fix:** The deletion of a shared file by any checkout is refused.
- **Test:** `TestGitCommandThatDropsSharedFilesIsRefused` in `test/writeback`.
