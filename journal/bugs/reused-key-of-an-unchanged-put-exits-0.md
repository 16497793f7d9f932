# The key of an unchanged put was replayed for another path

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The second `put` exited 0, and saved nothing.
- **Cause:** Storage recorded no arguments for a commit without changes, so that `run -- true` can take any key.
- **Fix:** Since format version 5 it omits them only if the request has none.
- **Cost:** None.
- **Test:** `TestResultsWithoutAnAttempt`.
