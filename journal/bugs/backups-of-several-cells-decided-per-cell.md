# A backup of several cells took its holds and pruned cell by cell

- **Status:** fixed.
- **Found by:** an independent tester (a model), as three finds.

| symptom | cause | fix |
| --- | --- | --- |
| A second `backup create` made the running one fail too. | It was `busy` in cell 0, went on, and took the hold of cell 1. | It stops at the first cell that another backup holds. |
| `--keep` deleted cell 0 of the last valid backup, although the new one was damaged in cell 1 and the error said that nothing was pruned. | Each cell was read back and then pruned. | Every cell is read back before the first deletion. |
| After cell 1 had lost packs, `--keep` deleted cell 0 of the newest backup without losses. | Each cell chose its backups by its own records. | Lost packs, missing objects and a damaged record count in every cell. |

- **Cost:** If a cell has no obsolete backup while another has one, as after it was added, its new backup is read back in full.
- **Tests:** `TestSecondBackupEntersNoLaterCell` and `TestDamageInALaterCellPrunesNoCell` in `test/backup`, and `TestPruneKeepsTheSameBackupsInEveryCell`.
