# A merging rebase doubled a skipped replayed change, and later commits were refused

- **Found by** an independent tester (a model).
- **Symptom.** An append was replayed and skipped. After a rebase under `union`, the mount had the line twice, `commit --replayed-changes=skip` was `already_exists`, and `unmount` was refused. Nothing wrong was saved.
- **Cause.** The rebase merged the change with the key's first commit. The result had another digest, and so counted as a new edit.
- **Fix.** A rebase takes the head's version of a skipped file in place of merging it. A replayed file that no commit has skipped may still be saved, so it is merged, and the result stays skippable.
- **Cost.** After such a rebase, `--replayed-changes=save` cannot save the skipped version.
- **Not covered.** If the executor dies between a live rebase's last step and the write of the new digests, `skip` refuses the merged file.
- **Test.** `TestMergingRebaseKeepsAReplayedChangeSkippable` in `test/writeback`. Each of its four cases fails without the fix.
