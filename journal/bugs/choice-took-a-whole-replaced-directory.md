# `rebase --ours PATH` took a whole replaced directory

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** One side had deleted `d` and created it again, perhaps with equal content and before its last commit. `rebase --theirs d/a` also dropped the mount's unsaved `d/c`,
  and `--ours d/a` reverted upstream's `d/b`, with exit 0 (X24).
- **Cause:** A replaced directory is resolved as an atomic group is, for which any path stands for the whole.
- **Fix:** Such a choice is a conflict on `d`, unless it covers `d` or every change that would be dropped. So `--ours` for each listed conflict still works.
- **Rejected:** Deciding `d/a` alone, which would mix the old directory's files with the new one's.
- **Cost:** A program that names one path to take the whole directory must name the directory.
- **Test:** "a choice below it drops no other change" of `TestReplacedDirectory` in `test/writeback`.
