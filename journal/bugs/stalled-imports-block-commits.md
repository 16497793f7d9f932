# Stalled imports blocked an executor's commits

- **Found by** an independent tester (a model).
- **Symptom.** After 32 imports from a source that did not answer had timed out, every commit of that executor was `busy`, and SIGTERM did not end it.
- **Cause.** Imports and mounts shared one limit on captures, which was held across system calls that no context ends. The shutdown waited for those calls.
- **Fix.** `snapshot.SourceReader` has limits of its own, and a call whose context ends abandons its scan or read.
- **Cost** (not measured). An import copies each chunk once more. While 32 abandoned scans wait, further imports are `busy`.
- **Later.** The kernel still [kept a stopped executor's process](stalled-import-kept-a-stopped-executor.md) while a FUSE server held one of its requests.
- **Test.** `TestCancelledImportsOfAStalledSourceBlockNothing`.
