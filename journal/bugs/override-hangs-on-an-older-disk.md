# `declare-lost` elected no leader on a disk from before a replacement

- **Found by:** an independent tester (a model).
- **Symptom:** The survivor's data directory was an earlier copy. The override hung without a message, and the replaced node could not be named.
- **Cause:** Raft's voters come from the applied membership, which still had the replaced node. Only the identity directory knew of its removal.
- **Fix:** An override also declares lost each applied member that is known to be removed.
- **Cost:** None.
- **Test:** `TestOverrideOnADiskFromBeforeAReplacement`.
