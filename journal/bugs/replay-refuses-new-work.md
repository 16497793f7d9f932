# A replayed commit makes later, new work fail as `already_exists`

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** (a) The command of `run --retries 1` commits a step with a key, and the run conflicts once. The rerun's step is replayed, and unless the command undoes it, the run exits 1 and keeps its mount.
  (b) After a replay of over 2,048 paths, any `commit --path` without a new key (X1, C11).
- **Cause:** The mount records the replayed paths, to keep them from being saved twice. A large record covers every path.
- **Suggested fix:** Omit those paths from a run's commit, and store large records in pages.
- **Test:** `TestRerunThatReplaysAKeyedCommitFails` in `test/knownbugs`, as an expected failure.
