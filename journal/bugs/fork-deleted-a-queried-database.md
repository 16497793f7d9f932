# `commit --to-fork` deleted the files of a database that the run only queried

**Found by** an independent tester (a model).

**How it showed.** A run started PostgreSQL, ran a `SELECT`, stopped it and saved its mount to a fork. The fork lacked `pg_control`, the WAL and the table's file. LevelDB lost `CURRENT` and its log.

**Cause.** The commit to a fork deleted every skipped path from the capture. That suits lock files and excluded paths, but the files that a reader rewrote are skipped too.

**Fix.** The fork gets such a store as the mount has it. Going back to the saved version was rejected: a commit to a fork must also work after that version was collected.

**Cost.** The fork uploads the files that the reader rewrote.

**Test.** `TestReadersOfLevelDBDoNotConflict` in `test/writeback`.
