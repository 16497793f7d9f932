# A commit reported an earlier fork, and saved nothing

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The acknowledgement of `commit --to-fork` was lost. A later plain commit exited 0 with the fork's result, without its new files. A replayed result did the same.
- **Cause:** A plain commit may be the repeat of such a commit, and then must not save to the workspace.
- **Fix:** The outcome has a digest of the changes. If those differ, the plain commit fails once. It exits 1, because after 75 a caller would repeat it and save the fork's work in the workspace.
- **Cost:** A keyed commit hashes the metadata of its changes.
- **Test:** `TestUnacknowledgedForkOrReplayHidesNoLaterChange`.
