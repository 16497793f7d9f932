# A purge of an expired workspace gives a wrong answer

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** Purging an expired fork empties the `remaining` of its expired source's purge, although storage has the content. Or `delete WS --purge` of an expired workspace is `not_found` after a later one of its name was recovered with `undelete --as`.
- **Cause:** `startErasure` resets the `BaseIds` of a restarted purge. `findLastDeletedID` scans no tombstones (Q4, Q5).
- **Suggested fix:** Keep those IDs, and scan the tombstones.
- **Test:** `TestUndeleteHidesAnEarlierTombstoneFromAPurge` in `internal/storage/state`, as an expected failure. It covers the undelete.
