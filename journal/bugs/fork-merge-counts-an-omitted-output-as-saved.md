# A fork's merge counted an omitted output as saved

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A merge omitted an output that the source had changed too. Once it was a move's target or tracked, the next merge exited 0 without it.
- **Cause:** Storage does not show whether a merge wrote a path before another commit did. The first fix considered only `--save`.
- **Fix:** Such an output counts as unsaved, with an unknown ancestor: it is omitted again, or conflicts.
- **Cost:** Each later merge classifies the changes up to its mark.
- **Test:** `TestLaterForkMerges`.
