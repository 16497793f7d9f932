# `check` named the commit that had created a replaced directory

- **Status:** fixed. No release has it.
- **Found by:** a tester, which is a model.
- **Symptom:** A run replaced `d`, and another commit edited `d/a`. The conflict of `check` for `d` had a generation before the mount's base, with its author. That of `commit` was right.
- **Cause:** It read the directory's own last change.
- **Fix:** A replaced directory gets the generation and author of the first path below it that upstream changed.
- **Test:** `TestCheckNamesTheCommitThatChangedAReplacedDirectory` in `test/writeback`.
