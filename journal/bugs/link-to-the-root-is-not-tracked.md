# A read through a link that the executor cannot resolve is not tracked

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [the fix for absolute links](absolute-link-is-not-tracked.md).
- **Trigger:** A tracked path is an absolute link to the mount's root, one that returns through a link outside the mount, or [a link that the run removes](precondition-ignores-an-own-link.md) before any capture. The run reads a file through it that no glob matches, and another commit changes that file.
- **Symptom:** The commit is saved after a stale read (X41).
- **Cause:** The kernel reports the opened inode and no lookup, and the executor does not know at which path the run sees its mount. It guesses the target from the link's suffixes.
- **Rejected:** The empty suffix covers the first case, but any virtual environment's link to `python3` would then make every path tracked.
- **Test:** `TestReadThroughAnAbsoluteLinkToTheRootIsNotTracked` and `TestReadThroughARemovedLinkIsNotTracked` in `test/knownbugs`, as expected failures.
