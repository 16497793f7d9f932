# A new copy cannot commit after a power loss

- **Status:** open.
- **Found by:** the developers (models), who documented it as a limit.
- **Symptom:** The machine loses power within about 3 s of a mount on the copy backend. The files stay, but `commit` gives `base_damaged`, also for work that the run synced. An overlay commits it (M6, M9).
- **Cause:** The copy is flushed in the background, so files that the run never touched can be truncated, and would pass for its changes.
- **Suggested fix:** Flush before `mount` returns, or write the untouched files again from the cache. Neither was tried.
- **Test:** `TestNewCopyCannotCommitASyncedFileAfterAPowerLoss` in `test/fault`, as an expected failure.
