# Preconditions from before a rebase conflict with the mount's own commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount commits, and its next commit has preconditions and exits 76. The mount is rebased while the head is its own commit. The repeat exits 3, and names the root and that generation.
- **Cause:** Any rebase refuses an open request that has preconditions. If they hold, the conflict names the root's newest change (X10).
- **Fix:** `rebase` refuses while a request that is not applied has preconditions ([the commit protocol](../commit-protocol.md)). So storage always judges them, against the generation that the mount still pins.
- **Test:** `TestPreconditionsIgnoreOwnCommitsAfterARefusedRebase` in `test/writeback`.
