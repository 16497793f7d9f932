# A run's `chmod` is undone

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](added-permission-was-committed.md).
- **Trigger:** An executor without root briefly adds permissions to read a file or directory that denies it. The run sets exactly that mode meanwhile.
- **Cause:** The executor restores the old mode if the entry still has the temporary one (M1, M11).
- **Why no fix:** That `chmod` changes nothing but the ctime, which a write changes too.
- **Test:** `TestCaptureUndoesAChmodToItsTemporaryMode` in `internal/executor/snapshot`, as an expected failure.
