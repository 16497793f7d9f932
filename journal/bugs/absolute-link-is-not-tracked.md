# A read through an absolute symbolic link was not tracked as one

**Symptom.** A run read `limit`, a link to `/workspace/first`. Another commit retargeted the link, and the run's commit was saved. So was one after a change of the target, if no glob matched that.

**Cause.** The kernel reports the opened inode, and no lookup. The executor resolves links in the saved tree, and an absolute target depends on where the run sees its mount.

**The argument for leaving it open did not hold.** It said that counting every absolute link as read would refuse runs that used none, and would still miss the target.
Such a refusal needs another commit that changes that very link, under a glob that matches it, which is rare and loses nothing. And the target is one of few paths, wherever the mount is.

**Fix.** A lookup that leaves the tree, by an absolute target or by `..`, continues with each suffix of its path whose first name is in the root. Those routes count like a relative link's.
A tracked link that leaves the tree also always counts as read, because a read of a file outside the mount causes no event. One that a rebase adds is not stale.

**Cost.** A tracked link to `/usr/lib` makes the workspace's `lib` tracked. After a rebase has retargeted a link that really leads outside, only `--accept-stale-reads` clears it.

**Not covered.** A link to the mount's root, or one that returns through a link outside the mount, is [another bug](link-to-the-root-is-not-tracked.md).

**Tests.** `TestReadThroughAnAbsoluteLinkIsTracked` and `TestRebaseMakesOnlyARetargetedAbsoluteLinkStale` in `test/writeback`.
