# The sandbox example committed half-done work, and took the command's words as options

**Found by** an independent tester (a model).

**Symptom.** `sandboxed_run.py` committed the partial file of a background process, and a command that began with `--ro-bind` read a host file.

**Cause.** bubblewrap kills the sandbox when its command exits, and the command followed its options without `--`.

**Fix.** The example adds `--`, and a shell in the sandbox waits until no other process is left. `agent-loop.sh` waits too.

**Cost.** Up to 50 ms after the last descendant.

**Test.** `test_sandboxed_run_waits_for_descendants_and_takes_no_options`.
