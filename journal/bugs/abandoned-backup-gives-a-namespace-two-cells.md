# A backup from an abandoned history gives a namespace two cells

- **Status:** fixed while the other cell runs, and open while it is down.
- **Symptom:** Namespace `acme` is created in cell 0, between backups A and B. Cell 0 is restored from A, and `acme` is assigned to cell 1. Cell 0 is then restored from B.
  `list` shows `acme/notes` twice. Each executor uses the cell that it has cached, or else cell 0, so one name has two orders of generations (P2, P4, CE1).
  From the code, the same follows if the second restore is of another cell that had the namespace.
- **Cause:** A cell serves every namespace that it lists as its own, so that it works without cell 0. A restore brings the backup's list back.
  `importNamespaces` keeps an entry that disagrees with another cell's list.
- **Why no fix:** Both copies have acknowledged commits, so only an operator can choose one, and the other cell must then hide its workspaces from names, listings and quotas.
  No command does that. Refusing the namespace in both cells would leave no way to read either copy.
- **Fix:** `cluster bootstrap` compares the backup's namespaces with those of each other cell that has a leader, and refuses a difference. It warns of a cell that it cannot ask, since a restore of all cells starts with none.
- **Left to try:** `cluster init` could record each restore beside the CA, and reject a later backup of the replaced cluster. That misses a history that `declare-lost` abandoned, and rejects the harmless correction of a wrong choice of backup.
  A cell that learns of the second one could refuse writes, but executors would still read either copy.
- **Avoid it:** After a restore, use only the restored backup, an older one, or one that was made afterwards. `verify` exits 1 and names the namespace.
- **Test:** `TestBackupOfAnAbandonedHistoryIsRefused`. With the other cell down, `TestBackupOfAnAbandonedHistoryGivesANamespaceTwoCells` in `test/knownbugs`, as an expected failure.
