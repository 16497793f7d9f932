# A second purge dropped a fork that the first had listed

- **Found by:** an independent tester (a model).
- **Symptom:** After a purge with a higher `--before`, `remaining` lacked a fork of version 1 that still had the first purge's file (Q4, Q5).
- **Cause:** A plan replaces the recorded copies, and the first purge had erased the rows by which it found the fork.
- **Fix:** `listCopies` adds the recorded holders, and the workspaces whose `purged_source_ids` name the source.
- **Cost:** One more lookup for each plan.
- **Not covered:** A first purge at version 2 whose record has been pruned left neither. That is [open](purge-omitted-holders.md).
- **Test:** `TestSecondPurgeKeepsTheForksThatTheFirstListed` in `internal/storage/state`.
