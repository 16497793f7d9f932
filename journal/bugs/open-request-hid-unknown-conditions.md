# An open request hid the record of an unstored fork target

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `commit -m TEXT` exited 76 unstored, and `status` adopted its record. `commit --to-fork` then exited 76 unstored, and a plain commit saved to the workspace (C27, X8). Recording a message alone had introduced this trigger.
- **Cause:** `AdoptRequest` merged an empty record into an open request without setting `HasUnknownConditions`.
- **Fix:** It sets that field if the open request has no conditions. One that has conditions may be the request that the empty record stands for, so the next commit still executes under those alone.
- **Cost:** None.
- **Test:** "fork after an adopted message" of `TestPlainCommitAfterAnUnstoredRequest` in `test/writeback`.
