# TypeScript's `unmount` did not say that a commit was a replay

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The result named a generation for an unreported commit, although another mount had made it, and this mount's changes were discarded (C28).
- **Cause:** The client dropped the field `replayed`, which Go and Python return.
- **Fix:** It returns the field.
- **Cost:** None.
- **Test:** "unmount says that an unreported commit was a replay" in `client.test.js`.
