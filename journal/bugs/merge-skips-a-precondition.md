# A merge that wrote nothing skipped the preconditions

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `commit --merge text --require-unchanged PATH` exited 0 although `PATH` had changed, if every change yielded.
- **Cause:** Only a commit without any change had its preconditions checked before it ended without an attempt.
- **Fix:** [One exit](../one-exit.md): `finishUnchanged` checks them for every commit that writes nothing.
- **Cost:** None.
- **Test:** `TestResultsWithoutAnAttempt`.
