# `rebase --theirs .` deleted an independent new file

**Found by** an independent tester (a model), in unreleased code. After [the false conflict](deleted-header-makes-a-new-file-conflict.md) on a new file that begins with
the content of a deleted checkpointed file, `--theirs .` deleted its only copy (X21, X24).

**Cause.** `mergeCommittedChanges` dropped each presumed rename, although only the first chunk identifies one.

**Fix.** `--theirs` drops a file with former paths only if it names that file. Otherwise the rebase conflicts.

**Cost.** A real rename must be named too.

**Test.** `TestTheirsMustNameAPossiblyRenamedCheckpointedFile` in `test/writeback`.
