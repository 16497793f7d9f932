# Runs of an imported linked work tree shared the host's repository

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Two runs used one index and branch, and the second Git commit deleted the first one's file.
- **Cause:** `.git` was a file with an absolute path, and was saved like any other.
- **Fix:** An import skips and lists such a file or link if the source lacks its Git directory. A refusal would block the import of any tree with one stale work tree in it.
- **Cost:** Git fails in that workspace, which has no history.
- **Test:** `TestImportLeavesOutALinkToARepositoryOfTheHost` in `test/writeback`.
