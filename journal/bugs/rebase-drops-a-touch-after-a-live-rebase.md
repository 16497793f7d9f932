# A rebase dropped a new time after a live rebase

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The time of a file that a live rebase had brought in was skipped, as if another commit had changed it.
- **Cause:** Upstream's entry was compared with the saved tree, which has a local time, and with the first base.
- **Fix:** It is also compared with the generation of the live rebase.
- **Cost:** None.
- **Test:** `TestLiveRebase/PlainRebaseKeepsATouchOfAnIncomingFile` in `test/longrun`.
