# An interrupted backup of several cells was listed, and pruned the last whole one

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** `backup create --keep 1` was killed after cell 0. `backup list` showed that name, `backup verify` exited 0, and no name restored both cells.

**Cause.** Each cell was published and pruned before the next began, and nothing compared the cells' names.

**Fix.** Pruning follows the last cell. A backup that a cell lacks is not in `backups`, and does not count for `--keep`. `verify` fails if no backup has every cell.

**Cost.** Each cell postpones deleting packs until the last cell is backed up. While one cell is down, no cell's backups are pruned.

**Test.** `TestPartialBackupIsNotListedAndPrunesNothing`.
