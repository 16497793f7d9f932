# A link that leaves the mount makes every path tracked

- **Status:** fixed for `run`. Open for the caller's own sandbox.
- **Found by:** a tester, which is a model.
- **Trigger:** `run --track-reads 'policy/**'` with the link `policy/python -> /usr/bin/python3`. The command reads the untracked file `notes` just before it exits, and another commit has changed that file.
  A short `bwrap` or `unshare -m` process in a mount has the same effect.
- **Symptom:** The commit exits 3 for `notes`. Nothing is lost.
- **Cause:** It is a regression of [the fix for links to the root](link-to-the-root-is-not-tracked.md). The mount namespace ends before its first event is read, so the path of its root is `reads.UnknownRoot`.
  `mayLeadToRoot` is then true for every link that leaves the tree.
- **Fix:** With exact tracking, `run` keeps its command's namespace after the last process has exited, and renews the mount. That call processes the queued events, so the root is known.
- **Cost:** One call to the executor for each such run.
- **Rejected:** Sending the path with the mount. The executor could not tell the events of that bind mount from those of a sandbox inside the run.
- **Still open:** The event of a detached mount has no trace of its path, and ignoring an unknown root would miss stale reads again.
  A link to a regular file of the host is hardly the root of a sandbox, but the executor would have to look up a path that the workspace chooses, with its own privileges.
- **Test:** `TestShortRunMakesNoOutwardLinkLeadToTheRoot` in `test/writeback`. `TestOutwardLinkTracksEveryPathAfterAShortSandbox` in `internal/executor/changeset` is an expected failure for the filter's part.
