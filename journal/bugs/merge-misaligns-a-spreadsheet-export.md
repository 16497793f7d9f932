# A merge saved a row in a table's old column layout

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Below a title row, or with semicolons, one side's new row merged with the other side's change of the columns.
- **Cause:** The first line counted as the header, and only commas and tabs separated fields.
- **Fix:** A side has a new layout if the first row that it changes moves, adds or removes a column, and no later row is unchanged. That conflicts.
- **Cost:** An edit of a table's last rows that looks like that conflicts too.
- **Test:** `TestMergeKeepsTheFormat` in `internal/executor/merge/textmerge`.
