# A refused checkpoint made its mount `superseded`

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After an expired lease, `checkpoint` advised a rebase, which was then refused.
- **Cause:** The mount joins its copy group before the checkpoint is sent, and stayed in it.
- **Fix:** It leaves the group again after any error but `outcome_unknown`.
- **Cost:** None.
- **Test:** `TestExpiredLeaseKeepsChanges`.
