# An applied command exited 75 when its output could not be written

**Found by** two independent testers (models).

**Symptom.** With standard output on a full file system, `run`, `commit`, `restore`, `mount` and `unmount --discard` took effect and exited 75.
A supervisor that repeated the run applied it twice. Any other write error gave exit 1, and a closed pipe gave SIGPIPE.

**Cause.** `printResult` returned the write error as the command's error, and `ENOSPC` is classified as `no_space`.

**Fix.** Commands that change something print through `printApplied`, which exits 0 and prints the result on standard error.
An exit code of its own was rejected, because existing supervisors take every other code for a failure.

**Cost.** After exit 0, a caller can find standard output empty or cut short.

**Test.** `test/script/testdata/shared/output-error.txtar`.
