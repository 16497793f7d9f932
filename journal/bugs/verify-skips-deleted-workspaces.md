# `verify` passed over damage in a deleted workspace

- **Found by:** the developers (models), in a review of their own work.
- **Symptom:** `verify` found no problem, and found one after `undelete`.
- **Cause:** It listed only live workspaces.
- **Fix:** Without a name, it also checks the workspaces that `undelete` can recover, and their checkpoints.
- **Cost** (not measured): It reads those too. Lost data in a deleted workspace fails `verify` until the retention ends or `delete --purge` removes it.
- **Test:** `TestDamageInADeletedWorkspaceIsReported`.
