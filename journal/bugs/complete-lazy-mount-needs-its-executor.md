# A complete lazy mount needs its executor for a Git index

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `git status` in a complete `--lazy` mount waited while the executor was stopped, although such a mount needs only the device server.
- **Cause:** A Git index is generated at its first read. Only the detachment of a default mount filled one that nobody had read.
- **Fix:** The same loop fills the generated files of a complete lazy mount. That follows `complete` by up to 200 ms and the conversion's time.
- **Test:** `TestCompleteLazyMountReadsItsGitIndexWithoutTheExecutor` in `test/ondemand`.
