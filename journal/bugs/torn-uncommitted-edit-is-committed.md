# An edit that a power loss tore is committed

- **Status:** open.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** A file was written after the mount's last commit and not synced, and is left empty (if new) or as a prefix. Or its writeback failed while the executor was dead.
- **Cause:** An empty new file, or a prefix that is no shorter than the saved file, looks like the run's edit. The kernel reports a writeback error only until some program has seen it.
- **Suggested fix:** Refuse every uncommitted change after an unclean shutdown, until the caller confirms it.
- **Test:** None. What a power loss leaves depends on the timing of writeback.
