# An omitted output made each later deletion conflict

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After one omission, each merge of a fork that deleted any file needed `--omit .`. So did a mount after a restart. No release had this bug.
- **Cause:** Omitted outputs had become unsaved changes, and without a record of renames any of them may be a deleted file.
- **Fix:** The mount stores their digest after each whole commit. While that is unchanged, they are older than the deletion, and so are not its target.
- **Cost:** One more pass over the omitted entries in each commit.
- **Test:** `TestOmittedOutputsAreNoTargetsOfALaterDeletion` and `TestLaterForkMerges`.
