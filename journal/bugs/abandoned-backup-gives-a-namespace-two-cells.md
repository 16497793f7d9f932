# A backup from an abandoned history gives a namespace two cells

- **Status:** fixed for a history that a restore abandoned. Open for one that `declare-lost` abandoned, while the other cell is down.
- **Symptom:** Namespace `acme` is created in cell 0, between backups A and B. Cell 0 is restored from A, and `acme` is assigned to cell 1. Cell 0 is then restored from B.
  `list` shows `acme/notes` twice. Each executor uses the cell that it has cached, or else cell 0, so one name has two orders of generations (P2, P4, CE1).
  From the code, the same follows if the second restore is of another cell that had the namespace.
- **Cause:** A cell serves every namespace that it lists as its own, so that it works without cell 0. A restore brings the backup's list back.
  `importNamespaces` keeps an entry that disagrees with another cell's list.
- **Why it is prevented, not repaired:** Both copies have acknowledged commits, so only an operator can choose one, and the other cell must then hide its workspaces from names, listings and quotas.
  No command does that. Refusing the namespace in both cells would leave no way to read either copy.
- **Fix:** `cluster bootstrap` compares the backup's namespaces with those of each other cell that has a leader, and refuses a difference. It warns of a cell that it cannot ask, since a restore of all cells starts with none.
  The CA records each restore in `restores.json`, and `cluster init` gives that file to the founders. If a restore since the backup may have lacked a part of it, a cell that cannot be asked is an error.
- **Cost:** Correcting a restore with a newer backup needs the other cells, or the deletion of that file. So does a restore after one whose backup is in another location, or was pruned.
- **Still open:** `declare-lost` runs on a storage node, so the CA has no record of it, and only the cell that is down knows of the second assignment.
- **Rejected:** Always requiring the other cells, at the bootstrap or before the restored cell serves. After the loss of two cells neither could be restored first, and one cell without a backup would stop all.
  A cell that learns of the second one could refuse writes, but executors would still read either copy.
- **Avoid it:** Keep the other cells running during a restore. `verify` exits 1 and names the namespace.
- **Tests:** `TestBackupOfAnAbandonedHistoryIsRefused` and `TestOnlyALaterRestoreThatLacksAPartOfTheBackupAbandonsIt`. `TestBackupOfAHistoryThatTheOverrideAbandonedGivesANamespaceTwoCells` in `test/knownbugs` is an expected failure.
