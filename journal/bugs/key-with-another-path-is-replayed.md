# A key was replayed for another `--path`

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `commit --path b --request-id K` exited 0 after `K` had saved `a`.
- **Cause:** The paths were not among the key's arguments.
- **Fix:** They are. A first commit that recorded none covers any: it saved all paths, or an earlier release sent it, whose repeat must not exit 1.
- **Cost:** None.
- **Test:** `TestResultsWithoutAnAttempt`.
