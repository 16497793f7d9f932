# A precondition missed a new link, or a transaction in a database's log

**Found by** an independent tester (a model). `commit --require-unchanged` exited 0 in three cases (G11): upstream created `current` as a link, so that the absent `current/freeze` existed;
it added a link `plugins/b`, which gave `plugins/*/x.toml` another match; or it committed a SQLite transaction that was only in `state.db-wal`.

**Cause.** Links were resolved only in the mount's own tree, and a required file covered nothing beside it.

**Fix.** Since format version 3, storage refuses the commit if another one made a link of an ancestor of the path, or of a directory through which the glob leads.
Covering the absent ancestor itself would have refused a commit that requires `locks/a` whenever another creates `locks/b`. A required database, also as a glob's match, covers its logs.

**Cost.** A new link on the way conflicts even if it leads to no match. The executor reads the header of each required file of whole pages. Not measured. Until version 3 is active, new links are still missed.

**Test.** `TestPreconditionCoversNewLinksAndDatabaseLogs` in `test/writeback`.
