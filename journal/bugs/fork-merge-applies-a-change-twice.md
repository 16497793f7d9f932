# A fork's merge applied a change twice

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Under a private checkout, a later merge repeated the lines that an earlier one had saved.
- **Cause:** The merge guessed which files of a checkout the earlier ones had skipped, and reset saved ones too.
- **Fix:** [A fork merges completely](../fork-merges.md), or is refused.
- **Cost:** A fork that is on another branch must switch back before its merge, or pass `--save .git`.
- **Test:** `TestLaterForkMerges` and `TestForkMergesEqualAMountOrAreRejected`.
