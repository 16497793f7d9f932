# A checkpointed change that was stashed could be committed twice

**Found by** an independent tester (a model). A run appended a line, made a checkpoint, and ran `git stash`. It committed or rebased, ran `git stash pop`, and committed.
The resumed mount's `commit --merge union` then saved the line again (CP5).

**Cause.** The path lost its change set while it had no change: a rebase kept only those of current changes, and saving the file's time rewrote its state without one.

**Fix.** A change set stays until a commit saves the path's content, or a rebase ends a change that the path has.

**Cost.** If a run reverts a checkpointed change and edits that file again, its commit conflicts with the commit of a resumed copy, where it might have merged.

**Test.** `TestStashedChangeIsCommittedOnce` in `test/writeback`.
