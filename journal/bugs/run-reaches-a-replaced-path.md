# A run works in the host's directory in place of its snapshot

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** During `run --at /srv/current/workspace`, remove that directory and create it again: the command reaches the host's, and the run exits 1. Replace the link `/srv/current`, or mount over a parent: the run exits 0, and what it wrote since is on the host (A15, C1).
- **Cause:** The kernel detaches a bind mount whose mount point is removed in another namespace. `checkInPlace` does not resolve the path again, since a fix for a false refusal.
- **Suggested fix:** Always put the mount point on a private tmpfs. Until then, require that the path resolves as it did at the start, below the same parent.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.
