# `log --path` refused `d/`, `./d` and `.`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** These were `invalid_argument`, although `ls` and `watch --path` accept them.
- **Cause:** The executor passed the path to storage without normalizing it.
- **Fix:** It normalizes the path as for those commands.
- **Cost:** None.
- **Test:** `history.txtar` in `test/script`.
