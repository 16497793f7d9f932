# A tracked read of a database missed a transaction in its log

**Cause.** A writer that does not checkpoint leaves its transaction only in `state.db-wal`. The reader had opened `state.db`, and a log that it created and deleted itself.
Neither had changed, so `check` passed and the commit was saved, even under `--track-reads '**'`. `--require-unchanged` already covered logs.

**Fix.** A change of a log is a change of its main file, if that has a database's size or extension. Each attempt also has preconditions on the logs.
`check` had the same gap for a database that the mount had changed, and now covers each changed atomic group.

**Test.** `TestReadOfADatabaseCoversItsLog` in `test/writeback`.
