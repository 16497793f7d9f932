# A deleted checkpointed file makes an independent new file conflict

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** A checkpoint has a new `header.csv`, which one mount commits. Another mount of it writes `b.csv`, which begins with that content, and deletes `header.csv`. Its rebase, or a commit that must merge, says that another mount has committed `b.csv`. Nothing is lost.
- **Cause:** The executor recognizes a renamed checkpointed file by its first chunk, and `checkFormerPaths` finds the commit of its former name (CP5).
- **Why it stayed open:** `echo 1,b >>header.csv; mv header.csv b.csv` leaves the same tree, and an inode survives neither a resume nor a copy. An attempt exempted targets that are new paths. A rebase then accepted a renamed file that was already committed, which would save it twice.

## Closed

[Only one copy of a checkpoint commits](../copy-groups.md), whatever it does with its files. No file is matched by content, and `--accept-superseded` saves `b.csv`. `TestSupersededMountCanSaveItsWork` in `test/writeback`.
