# A commit lacks its preconditions, or a kept mount expires, after a call that left no record

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](plain-commit-after-an-unstored-request.md).
- **Trigger:** The executor dies before it stores a call, and the caller cannot write the mount's root or uses the Connect API directly. A power loss within seconds can act the same. The next plain `commit` lacks the first one's key and preconditions, a result can be reported twice, and a mount that `run` kept still has its TTL. With any caller, that commit lacks a message of over 1 KiB, as the first error says.
- **Cause:** A client records such a call in an unsynced extended attribute of the mount's root, and has no other channel while the executor is down (C27, CP11).
- **Why no fix:** Refusing the first commit after each crash would fail ordinary runs, and removing every TTL at a restart would leak their mounts. Neither was tried.
- **Test:** `TestCallerWithoutWriteAccessLeavesNoRecord` in `test/writeback`, as expected failures. They cover the precondition and the TTL. `TestPlainCommitLacksALongUnstoredMessage` covers the message, for which the attribute has no room.
