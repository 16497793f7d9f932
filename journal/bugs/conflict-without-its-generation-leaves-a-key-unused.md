# A request ID is accepted after its conflict

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](rebased-preconditions-named-no-path.md).
- **Trigger:** A commit with preconditions exits 76 before storage judges it. The mount is rebased, and its former generation is collected or purged. The repeat exits 3, and another mount's commit with that ID exits 0.
- **Cause:** Storage records a conflict only against a pinned generation, so the executor refuses the commit by itself (C19).
- **Fix:** `rebase` refuses while a request that is not applied has preconditions ([the commit protocol](../commit-protocol.md)). So storage always judges them, against the generation that the mount still pins.
- **Test:** `TestPreconditionsPreventARebase` in `test/writeback`.
