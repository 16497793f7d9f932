# A checkpointed directory made a resumed run exit 1

- **Found by** an independent tester (a model). It was a regression of [an earlier fix](resumed-repeat-marked-checkpointed-work.md).
- **Symptom.** A mount created `out/`, made a checkpoint and committed with a key. The resumed run repeated that key, and its next commit was `already_exists` for `out`.
- **Cause.** No checkpointed change of a directory was skippable, even if the key's first commit had saved it.
- **Fix.** `markCommittedDirectories` makes such a change skippable if the head has its result.
- **Cost.** One more read of storage for a commit that has such a change.
- **Not covered,** from reading the code: if a later commit has deleted or changed the directory, `skip` refuses it.
- **Test.** `TestCheckpointedDirectoryChangeIsSkippedIfTheHeadHasIt` in `test/writeback`. Each of its four cases fails without the fix.
