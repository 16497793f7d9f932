# A mount within its size limit could not be rebased or resumed after a `mv` or `chmod`

**Found by** an independent tester (a model).

**Symptom.** The run had renamed a base file that was larger than its limit. Every `rebase` exited 75 with `no_space`, and its checkpoint could not be resumed with that limit.

**Cause.** Such a change takes no space in an overlay, but the new mount gets a full copy of each changed file.

**Fix.** The new mount's limit is raised by those files, each file of the base at most once.
The first version counted only files that leave the new base, so a second tester got the same refusal with a hard link, and with a moved file that upstream had deleted.
The exempt files are now counted by content in the old mount, and passed on through rebases and checkpoints.

**Cost.** Two more passes over the changes of a rebase, and one for a checkpoint; not measured. A run that deletes such a copy can use its space until its next rebase.

**Holes and links.** The new mount wrote a sparse file densely, and each hard link as a copy. Exempting links would let a run fill the disk, so a rebase and a checkpoint
now record which changed files have holes or share an inode, and an overlay writes them that way. Only a file that had a hole gets any. That costs one `fstat` for each changed file; not measured.
Links that a rebase gives different contents or times still become copies.

**Tests.** `test/writeback/movedfiles_test.go`.
