# A run's `chmod` is undone

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](added-permission-was-committed.md).
- **Trigger:** An executor without root briefly adds permissions to read a file or directory that denies it. The run sets exactly that mode meanwhile.
- **Cause:** The executor restores the old mode if the entry still has the temporary one (M1, M11).
- **Fix:** No capture changes a mode. [A child in a user namespace](../run-root.md#files-that-deny-reading) opens such entries. Without user namespaces they are `permission_denied`.
- **Tests:** `TestDeniedFilesAreOpenedWithoutAChangeOfMode` in `internal/executor/snapshot`, and `unprivileged.txtar`.
