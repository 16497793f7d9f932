# A run works in the host's directory in place of its snapshot

- **Status:** open for up to 100 ms. `run` then kills the command.
- **Found by:** an independent tester (a model).
- **Trigger:** During `run --at PATH`, remove `PATH` on the host and create it again, replace a link in it, or mount over a parent. The command reads and writes the host's directory, and the run exits 1 (A15).
- **Cause:** The snapshot is bound over the host's directory entry, and the kernel detaches it when that is removed.
- **Why no fix:** Each name of `PATH` is either the host's directory entry, which the host can remove or rename, or an entry of a private tmpfs. So only a private tmpfs over every ancestor, `/` included, makes the path independent of the host.
  A file that the command creates in such an ancestor, such as `/tmp` or its home directory, would vanish with the run or be refused. That would harm ordinary runs, while this bug takes a removal on the host and is reported. [A prototype](../run-root.md#tried-and-not-kept) broke Git, npm and Python.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds, and the attempt was real.** A bind mount of `PATH` in the host's namespace would make its removal fail with `EBUSY`, but would not stop the rename of a parent or a new link,
and a killed `run` would leave it behind. That was not tried.
