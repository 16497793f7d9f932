# A rebase brings back a file that the run deleted

- **Status:** open.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** Copy backend: save the executor's data directory, commit a new file, restart from the saved directory, delete the file, and `rebase`. It exits 0, and the file is back (X21).
- **Cause:** The older ledger does not know the commit, so the file's absence is no change.
- **Suggested fix:** Make every path of a forgotten commit conflict in a rebase unless the mount equals the head there.
- **Test:** `TestRebaseAfterAnOlderDataDirectoryUndoesADeletion` in `test/knownbugs`, as an expected failure.
