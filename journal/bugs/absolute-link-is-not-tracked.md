# A read through an absolute symbolic link is not tracked as one

**Symptom.** A run reads `limit`, a link to `/workspace/first`. Another commit retargets the link, and the run's commit is saved. So is one after a change of the target, if no glob matches that.

**Cause.** The kernel reports the opened inode, and no lookup. The executor resolves links in the saved tree, and an absolute target depends on where the run sees its mount.

**Why it is open.** Counting every absolute link as read would refuse runs that used none, and no later read could clear that after a rebase. It would still miss the target.

**Test.** The expected failure `TestReadThroughAnAbsoluteLinkIsNotTracked`.
