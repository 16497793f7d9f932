# A failed read of a node's state was `internal`

- **Status:** fixed.
- **Found by:** the fault suite, once: a `rebase` failed as `internal` 29 ms into a storage node's power loss.
- **Cause:** The node returned `EIO` from its database as `internal`. That code is a verdict on the call, so the executor asked no other node (P5).
- **Fix:** `replica.ReadState`, which every read passes, reports a failed system call or a corrupt database file as `unavailable`.
- **Test:** `TestFailedReadOfTheStateSendsTheCallerToAnotherNode`.
