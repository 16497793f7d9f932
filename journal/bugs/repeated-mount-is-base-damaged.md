# A kill during `mount` fenced the repeated mount

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The repeat with the same request ID exited 0, and its commit was `base_damaged`, although nothing had rebooted.
- **Cause:** The kill came between the final record and the attachment. The pool lost its last user, so recovery saw a new superblock.
- **Fix:** For that interval the record names the data directory's attachment. Recovery that finds it unchanged knows that no run has written.
- **Cost:** One unsynced write of an attribute for each mount.
- **Test:** `TestMountThatWasKilledBeforeItsAttachmentIsNotFenced`.
