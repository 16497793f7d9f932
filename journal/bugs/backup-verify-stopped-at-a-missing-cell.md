# `backup verify` stopped at a cell without a backup

- **Status:** fixed before any release had cells.
- **Symptom:** Cell 1 of three is down during the first backup to a location. `backup verify` then exited 0, also with every pack of cell 2 overwritten, and `backup list` omitted cell 2.
- **Cause:** Both took the first cell without a backup for the end of the list.
- **Fix:** A record of cell 0 has the number of cells in its state. Both commands read at least that many, and a cell without a backup is a problem.
- **Test:** `TestBackupLocationWithoutACellIsNotIntact` in `test/cells`.
