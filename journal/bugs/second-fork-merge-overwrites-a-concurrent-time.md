# A fork's second merge overwrote another commit's time

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Both sides touched a file, and the fork's time won without a report.
- **Cause:** A path whose content the head had was based on the head, whatever its time.
- **Fix:** If both times differ from the mark's, the base is the last change of content. Storage then tells the merges' own times from another commit's.
- **Cost:** None.
- **Test:** `TestLaterForkMerges/times`.
