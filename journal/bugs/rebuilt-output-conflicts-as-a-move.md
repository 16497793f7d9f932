# A rebuilt output conflicts as if it were a moved source

- **Status:** open. Nothing is lost.
- **Found by:** an independent tester (a model).
- **Symptom:** On the overlay backend, with `build/` regenerable and rebuilt by a concurrent commit, these exit 3. The copy backend accepts both.
  - `cp -p r build/o; sed -i s/9/x/ r`
  - `sed -i s/nomatch/x/ r; touch build/o; mv build/o build/a; echo own > build/o`
- **Cause:** An overlay records no source for a base file that is written before its first rename, so [its access time stands in](moves-under-path-rules-are-missed.md).
  `cp -p` and `touch` set that time, and `sed -i` removes the inode of `r`. `matchCopiedUp` then takes the output for the moved `r`, which must be saved.
- **Why no fix:** A run that writes `r` in place, moves it there and creates `r` again leaves the same evidence. Omitting the file would lose that move. No fix was tried.
- **Test:** `TestRebuiltOutputConflictsAsAMove` in `test/writeback`, as expected failures.
