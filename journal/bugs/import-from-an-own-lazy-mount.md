# An executor that imported from its own lazy mount could not be killed

- **Found by** two independent testers (models), in the last release.
- **Symptom.** After SIGKILL one thread waited for good, and kept the executor's locks.
- **Cause.** The import read through the FUSE server of the same process.
- **Fix.** The device server is a separate process, and the executor waits for its content only in the page cache, which SIGKILL ends.
- **Cost.** None beyond that of the device server.
- **Test.** `TestExecutorEndsWhileItImportsItsOwnIncompleteMount`.
