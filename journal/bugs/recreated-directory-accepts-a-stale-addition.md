# A recreated directory accepts a stale addition

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** One commit deletes `job/`, and a later one creates it again: from another mount, after a rebase, or from the mount that first created it. A mount that has the old directory adds `job/result`, and its commit exits 0.
- **Cause:** Storage checks only the parent's current kind. The executor marks a replacement across two commits only if one mount makes both, for a directory of its base (X4, G10).
- **Fix:** Since format version 4 a directory's row names the generation that created it, and an addition names the mount's base of its parent ([merges infer no moves](../merge-moves.md)).
- **Test:** `TestRecreatedDirectoryRefusesAStaleAddition` in `test/writeback`.

## Failed attempt

`findParentKind` searched the parent's rows since the mount's base for a deletion. That refused the addition, but accepted it after collection had removed the tombstone.
`TestRandomHistoriesMatchTheModel` also reported a false conflict, which was not analyzed.

## Other designs, not built

- Marking the directory as replaced at its deletion adds a precondition, which refuses the deletion after another mount has added and removed a child.
- Marking it at each creation refuses concurrent creations of one directory, which must merge.
