# An upgrade fenced a volume that was unmounted in order

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After `dev down` of release 53cc2b5 and `dev up` of a later build, a mount with changes was `base_damaged`.
- **Cause:** That release stored no digest, and only a surviving overlay counted as proof that no write was lost.
- **Fix:** A volume is trusted unless its journal was ever replayed. Both builds mark the image before they mount one that needs recovery.
- **Cost:** None.
- **Test:** `TestVolumeThatTheReleaseUnmountedInOrderIsNotFenced`.
