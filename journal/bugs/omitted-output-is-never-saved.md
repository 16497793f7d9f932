# An omitted output could never be saved

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After a commit had omitted `build/report.txt`, neither `--save`, `--path` nor `git add -f` saved it, and each commit exited 0.
- **Cause:** Omitted entries entered the mount's saved tree, and were no change afterwards.
- **Fix:** [Omitted outputs](../omitted-outputs.md) stay unsaved.
- **Cost:** See that entry.
- **Test:** `TestOmissionDoesNotChangeALaterSave` and `TestOmittedOutputs`.
