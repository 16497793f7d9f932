# A job's Git commands dropped the notes of other runs

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** If Git tracked `memory/`, a job that switched back reset the notes, and that was saved. If Git ignored it, `git clean -fdx` deleted them all.
- **Cause:** A shared path was saved from the work tree, whatever had changed it.
- **Fix:** The commit exits 1 if the run removed the whole shared directory, if a shared file with uncommitted content now equals a blob that was already saved, or if a checkout in the reflog of `HEAD` removed it. The first version looked only at the branches that the run had moved, and a second tester lost a note by starting from an older branch. `--save` overrides that.
- **Cost:** A commit that changes a saved note parses the index.
- **Test:** `TestGitCommandThatDropsSharedFilesIsRefused` in `test/writeback`.
