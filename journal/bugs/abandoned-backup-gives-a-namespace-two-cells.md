# A backup from an abandoned history gave a namespace two cells

- **Status:** fixed.
- **Symptom:** Namespace `acme` is created in cell 0, between backups A and B. Cell 0 is restored from A, and `acme` is assigned to cell 1. Cell 0 is then restored from B.
  `list` shows `acme/notes` twice. Each executor uses the cell that it has cached, or else cell 0, so one name has two orders of generations (P2, P4, CE1).
  From the code, the same follows if the second restore is of another cell that had the namespace.
- **Cause:** A cell serves every namespace that it lists as its own, so that it works without cell 0. A restore brings the backup's list back.
  `importNamespaces` kept an entry that disagrees with another cell's list.
- **Prevention:** `cluster bootstrap` compares the backup's namespaces with those of each other cell that has a leader, and refuses a difference. It warns of a cell that it cannot ask, since a restore of all cells starts with none.
  The CA records each restore in `restores.json`, and `cluster init` gives that file to the founders. If a restore since the backup may have lacked a part of it, a cell that cannot be asked is an error.
  Correcting a restore with a newer backup therefore needs the other cells, or the deletion of that file.
- **What that missed:** `declare-lost` runs on a storage node, so the CA has no record of it. And cell 0 never imported the list of another cell that was restored, so it could assign one of its namespaces after the bootstrap.
- **Repair:** Cell 0 imports the list of every cell that has had a loss, and compares it with the map. The cell that was restored last yields a duplicate (`YieldNamespace`, format version 5):
  it renames the workspaces to `displaced-ID/NAME`, 256 in an entry, and then gives up the namespace. Their earlier mounts get `history_lost`.
  A tester (a model) showed that a purge of the former name then missed them, so their ancestry records keep that name.
  Another showed that the tables of names lack all but the last deleted workspace of a name, so the command also scans the workspaces.

| option | verdict |
| --- | --- |
| Always require the other cells, at the bootstrap or before the restored cell writes | After the loss of two cells neither could be restored first, and one cell without a backup would stop all. |
| Refuse the namespace in both cells | No way to read either copy. |
| Hide the restored copy | It can have acknowledged commits. Names, listings, quotas and purges would each need a special case. |
| Rename the restored copy | Chosen. It loses nothing, and `undelete --as` had already made every table follow a rename. |

- **Limit:** Until the cells have heard from each other, each serves its copy. The commits that the restored one accepts meanwhile end up in the renamed workspace.
- **Tests:** `TestBackupOfAnAbandonedHistoryIsRefused`, `TestOnlyALaterRestoreThatLacksAPartOfTheBackupAbandonsIt`, `TestRestoredCellYieldsANamespaceThatTheOverrideHadFreed`,
  `TestRestoredCellYieldsANamespaceThatTheMapHasElsewhere` and `TestYieldedNamespaceIsRenamedInBoundedSteps`.
