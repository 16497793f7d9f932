# A merging rebase doubled a skipped replayed change, and later commits were refused

- **Found by** an independent tester (a model).
- **Symptom.** An append was replayed and skipped. After a rebase under `union`, the mount had the line twice, `commit --replayed-changes=skip` was `already_exists`, and `unmount` was refused. Nothing wrong was saved.
- **Cause.** The rebase merged the change with the key's first commit. The result had another digest, and so counted as a new edit.
- **Fix.** The result of the merge stays skippable.
- **Failed attempt.** A rebase took the head's version of each skipped file that upstream had changed. After a replay of `cat inbox >> archive; rm inbox`, it dropped the append and kept the deletion, which `--replayed-changes=save` then committed. An independent tester (a model) found that, and the attempt was reverted.
- **Not covered.** If the executor dies between a live rebase's last step and the write of the new digests, `skip` refuses the merged file.
- **Test.** `TestMergingRebaseKeepsAReplayedChangeSkippable` in `test/writeback`. Each of its four cases fails without the fix. `TestSkippedReplayIsSavedWholeAfterAMergingRebase` fails with the reverted attempt.

## Closed

A rebase conflicts on a replayed file unless the merge gives the head's content. `TestRebaseDoesNotMergeAReplayedChange` in `test/writeback` replaces the tests above.
