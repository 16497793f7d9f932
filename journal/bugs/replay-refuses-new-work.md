# A replayed commit made later, new work fail as `already_exists`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** (a) The command of `run --retries 1` committed a step with a key, and the run conflicted once. The rerun's step was replayed, and the run exited 1.
  (b) After a replay of over 2,048 paths, every `commit --path` was refused. (c) So was the checkpointed work of a resumed mount that repeated its last key (X1, C11).
- **Cause:** The mount recorded the replayed paths without their content, so it could only refuse them. A large record had no paths, and covered all.
- **Fix:** The record has every path, and a digest of each change. `run` skips the changes that are still exactly those. A resumed mount knows the digests of its checkpointed changes.
- **By design:** A file that was edited again after its replay holds both the repeated work and the new, and is refused. `docs/request-ids.md` lists the like cases.
- **Cost:** While a mount has replayed changes, each write of its commit state has their paths, and 16 bytes for each. Not measured.
- **Test:** `TestReplayDoesNotRefuseNewWork` in `test/writeback`.
