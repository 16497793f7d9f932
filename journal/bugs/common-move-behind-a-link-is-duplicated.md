# A file that both sides moved and replaced by a link was duplicated

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two runs did `mv CLAUDE.md AGENTS.md; ln -s AGENTS.md CLAUDE.md`, or made a directory at the old path, and edited the file. Under `union` the second exited 0, with the whole file twice and a line that the first had deleted.
  So did two runs that edited a link with `sed -i`, which replaces it by a file.
- **Cause:** [A deletion on both sides conflicts](../move-targets.md), but only an absent entry counted as one, and equal links or directories merge.
- **Fix:** A file or link counts as deleted if its path has an entry of another kind, as it already did for the targets of moves.
- **Cost:** Two runs that replace one file by equal links conflict.
- **Test:** `TestFileThatBothSidesReplacedByAnotherKindConflicts` in `test/writeback`.
