# SQLite's atomic group was split, missed, or given to directories

**Found by** an independent tester (a model), in three cases of plain use.

| how it showed | cause | fix |
| --- | --- | --- |
| With `--atomic '*.db'`, one commit of the database and one of its `-wal` both passed, and the database was malformed. | A glob's group replaced the database's. | A path's group is the union of its groups. |
| `mv History History.old` passed beside another run's `History-wal`, whose rows were lost. | Only the new entry's header was read, and a deleted file has none. | The classifier also reads the saved header of a file of whole pages that has none now. |
| Two runs that each added a table to the directory `sales.db/` conflicted, and `rebase --ours .` deleted the other's table. | The rule for names applied to any kind of entry, and a group covers its roots' descendants. | A path that is only a directory is neither a main file nor a sidecar. |

**Rejected.** Assuming a group for every deleted file of whole pages needs no read, but then one file in 512 would conflict under `--merge` for its size alone.

**Cost.** One chunk is read for each deleted or overwritten file whose size was a multiple of 512. It is local, unless the mount is lazy or has itself committed that version;
then `status` needs storage for it, and assumes the group once the read fails. Not measured.

**Test.** `TestDatabaseGroups` in `test/writeback`.
