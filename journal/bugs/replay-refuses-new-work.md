# A replayed commit makes later, new work fail as `already_exists`

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** (a) The command of `run --retries 1` commits a step with a key, and the run conflicts once. The rerun's step is replayed, and the run exits 1 and keeps its mount.
  (b) After a replay, `rebase --live --theirs FILE` and a new edit of `FILE`. (c) After a replay of over 2,048 paths, any `commit --path` (X1, C11).
- **Cause:** The mount records the replayed paths, to keep them from being saved twice. A live rebase and later commits do not narrow that record, and a large one covers every path.
- **Suggested fix:** Omit those paths from a run's commit, narrow the record at each rebase and commit, and store large ones in pages.
- **Test:** `TestRerunThatReplaysAKeyedCommitFails` in `test/knownbugs`, as an expected failure.
