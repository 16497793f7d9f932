# A link that leaves the mount makes every path tracked

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** `run --track-reads 'policy/**'` with the link `policy/python -> /usr/bin/python3`. The command reads the untracked file `notes` just before it exits, and another commit has changed that file.
  A short `bwrap` or `unshare -m` process in a mount has the same effect.
- **Symptom:** The commit exits 3 for `notes`. Nothing is lost.
- **Cause:** It is a regression of [the fix for links to the root](link-to-the-root-is-not-tracked.md). The mount namespace ends before its first event is read, so the path of its root is `reads.UnknownRoot`.
  `mayLeadToRoot` is then true for every link that leaves the tree.
- **Proposed fix:** `run` knows the path of its bind mount, and can report it before the command starts. For another sandbox, ignoring an unknown root would miss stale reads again.
- **Test:** `TestOutwardLinkTracksEveryPathAfterAShortRun` in `internal/executor/changeset`, an expected failure. It has the filter's part, with the roots of such a run, and not the race.
