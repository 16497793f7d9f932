# A read-only run ignored its preconditions

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** `run --read-only --require-unchanged PATH` exited 0 after another commit had changed `PATH`.
- **Cause:** Only a commit checks them, and such a run makes none.
- **Fix:** Go and Python refuse the combination, and name `check`.
- **Cost:** A caller that passes preconditions to every run must omit them for a read-only one.
- **Test:** `TestRuns` in `test/conformance`.
