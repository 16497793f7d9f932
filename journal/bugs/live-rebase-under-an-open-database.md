# A live rebase changed a database's log under its open connection

**Found by** an independent tester (a model). Run A committed a row in DuckDB's `.wal`. Run B, with the database open, ran `rebase --live`, wrote and closed it, which deleted that log. B's commit was accepted, and A's row was gone.

**Cause.** The rebase checked only the files that it replaces. The main file was unchanged, and its program never reads a log that appears later.

**Fix.** The rebase is `busy` while any file of a changed atomic group is open or mapped. Git directories are exempt, because Git expects concurrent writers.

**Cost.** The frozen interval includes two opens of each file of those groups. Not measured. A run must close a database before a live rebase can bring in a change of it.

**Test.** `TestLiveRebase/*/OpenMemberOfAChangedGroupBlocks` in `test/longrun`.
