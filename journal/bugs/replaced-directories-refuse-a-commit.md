# 8,193 replaced directories refused a commit

- **Status:** fixed below the root, and open in it.
- **Found by:** a tester, which is a model.
- **Symptom:** It was `limit_exceeded`, with no way out.
- **Cause:** Each is a precondition, and storage bounds those.
- **Fix:** Beyond the limit, the parents of the deepest ones count as replaced.
- **Cost:** Such a commit conflicts with more.
- **Not covered:** More than 8,192 directly in the root, which storage cannot mark. A mark on the root was considered and not built: it would refuse the commit of every older mount, also of an unrelated file, where one commit in parts suffices now.
- **Test:** `TestReplacedDirectoriesBeyondTheLimitBecomeTheirParents`. `TestTooManyReplacedDirectoriesInTheRootRefuseACommit` in `test/knownbugs` is an expected failure.
