# A tracked file that two branches moved into `memory/` was duplicated

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two jobs on private branches each ran `git mv plan.md memory/` and edited the file. `union` joined both copies, with a line that one job had deleted.
- **Cause:** Both deletions are private, so the rule that [a deletion on both sides conflicts](../move-targets.md) saw none.
- **Fix:** A new file that is the target of a move from a private checkout conflicts if upstream has created that path with other content.
- **Test:** `TestFileThatTwoBranchesMovedToASharedPathConflicts` in `test/writeback`.
