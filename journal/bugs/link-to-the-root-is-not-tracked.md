# A read through a link that the executor cannot resolve is not tracked

- **Status:** fixed for a link to the root. Open for a removed link, and for one that returns through a link outside the mount.
- **Found by:** a developer (a model), as a limit of [the fix for absolute links](absolute-link-is-not-tracked.md).
- **Trigger:** A tracked path is an absolute link to the mount's root, one that returns through a link outside the mount, or [a link that the run removes](precondition-ignores-an-own-link.md) before any capture. The run reads a file through it that no glob matches, and another commit changes that file.
- **Symptom:** The commit is saved after a stale read (X41).
- **Cause:** The kernel reports the opened inode and no lookup, and the executor did not know at which path the run sees its mount. It guesses the target from the link's suffixes.
- **Rejected:** The empty suffix covers the first case, but any virtual environment's link to `python3` would then make every path tracked.
- **Fix:** A link that names a known path of the root, or a directory above one, leads to the root. Those are the mount's path, that of `run`, `/proc/self/cwd`, and each bind mount that an event shows:
  its descriptor has the file's path in the run's namespace, and the record knows its path in the mount. If a bind mount is detached before its first event is read, about 5 ms, every link that leaves the tree may lead to the root.
- **Cost:** One `readlink` for each batch of events and bind mount. Reading 10,000 tracked files took 208 to 280 ms with its `check`, and 215 to 276 before.
- **Still open:**
  - Without exact tracking there are no events, so the path of a container or of `run --at` is unknown, unless it is `/workspace`, the end of the default.
  - A link outside the mount is in the run's namespace, and may be gone before the commit.
  - No event has the target of a new link, and a removed one cannot be read. Its name alone looks like an editor's temporary file, so each edit under a tracked glob would have to make every path tracked. This was not built.
- **Test:** `TestReadThroughALinkToTheRootIsTracked` and `TestBindMountOfARunMakesNoOtherLinkLeadToTheRoot` in `test/writeback`. `TestReadThroughARemovedLinkIsNotTracked` in `test/knownbugs` is an expected failure.
