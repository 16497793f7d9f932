# A signalled run reported its own commit as replayed

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A keyed run that was signalled before its commit's reply exited 0 with `replayed: true`, which says that it saved nothing.
- **Cause:** It asked for the result by repeating the call with the key, and every such repeat is a replay.
- **Fix:** It asks without the key, which the mount's request supplies. The executor then returns the first result unchanged.
- **Rejected:** Clearing the flag if the mount has no changes left. That is wrong for an unchanged mount whose key another mount took.
- **Cost:** None.
- **Test:** `TestRunResults` in `test/writeback`.
