# A read through an absolute link to the mount's root is not tracked

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [the fix for absolute links](absolute-link-is-not-tracked.md).
- **Trigger:** A tracked path is an absolute link to the mount's root, or one that returns through a link outside the mount. The run reads a file through it that no glob matches, and another commit changes that file.
- **Symptom:** The commit is saved after a stale read (X41).
- **Cause:** The kernel reports the opened inode and no lookup, and the executor does not know at which path the run sees its mount. It guesses the target from the link's suffixes.
- **Rejected:** The empty suffix covers the first case, but any virtual environment's link to `python3` would then make every path tracked.
- **Test:** `TestReadThroughAnAbsoluteLinkToTheRootIsNotTracked` in `test/knownbugs`, as an expected failure.
