# A live rebase failed halfway below a directory that denies searching

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Without root, an upstream change below a directory of mode 0444 left the mount between two generations. So did an append-only or immutable entry.
- **Cause:** The step that makes a directory searchable was dropped if its own entries stayed. Nothing checked those attributes.
- **Fix:** Such a directory keeps its step. The attributes refuse the rebase before it changes anything.
- **Cost:** One `statx` for each changed path, before the freeze.
- **Test:** `TestUnchangedAncestorKeepsItsStepUnlessItIsSearchable` and `TestLiveRebaseOfAnAppendOnlyFileChangesNothing`.
