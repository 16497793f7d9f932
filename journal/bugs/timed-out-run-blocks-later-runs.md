# A run that timed out made every later run of its user fail

- **Found by** a model that paused the executor to check the tests of `run --timeout`.
- **Symptom.** After a `run` timed out on a stalled executor, each later isolated `run` exited 1: `"/tmp/snapws-runs-0" must be a directory of this user with mode 0700`.
- **Cause.** The run removed its empty directories. The executor then handled its mount request, and created the missing parents with mode 0755.
- **Fix.** The executor creates a missing `snapws-runs-*` directory with mode 0700.
- **Cost.** None. The late request can still leave empty directories.
- **Test.** `TestRunAcceptsAParentDirectoryThatTheExecutorCreated` in `test/isolation`.
