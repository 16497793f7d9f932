# A rebuilt output conflicts as if it were a moved source

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** On the overlay backend, with `build/` regenerable and rebuilt by a concurrent commit, these exit 3. The copy backend accepts both.
  - `cp -p r build/o; sed -i s/9/x/ r`
  - `sed -i s/nomatch/x/ r; touch build/o; mv build/o build/a; echo own > build/o`
- **Cause:** An overlay records no source for a base file that is written before its first rename, so [its access time stands in](moves-under-path-rules-are-missed.md).
  `cp -p` and `touch` set that time, and `sed -i` removes the inode of `r`. `matchCopiedUp` then takes the output for the moved `r`, which must be saved.
- **Fix:** Access times are no evidence any more ([the rename record](../rename-record.md)).
- **Test:** `TestRebuiltOutputDoesNotConflictAsAMove` in `test/writeback`.
