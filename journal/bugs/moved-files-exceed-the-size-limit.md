# A mount within its size limit could not be rebased or resumed after a `mv` or `chmod`

**Found by** an independent tester (a model).

**Symptom.** The run had renamed a base file that was larger than its limit. Every `rebase` exited 75 with `no_space`, and its checkpoint could not be resumed with that limit.

**Cause.** Such a change takes no space in an overlay, but the new mount gets a full copy of each changed file.

**Fix.** The new mount's limit is raised by those files, each file of the base at most once.
The first version counted only files that leave the new base, so a second tester got the same refusal with a hard link, and with a moved file that upstream had deleted.
The exempt files are now counted by content in the old mount, and passed on through rebases and checkpoints.

**Cost.** Two more passes over the changes of a rebase, and one for a checkpoint; not measured. A run that deletes such a copy can use its space until its next rebase.

**Not covered.** A sparse file is still written densely, and counts in full. A second hard link to the same content counts as a copy, because a run could otherwise fill the disk with links and a rebase.

**Tests.** `test/writeback/movedfiles_test.go`.
