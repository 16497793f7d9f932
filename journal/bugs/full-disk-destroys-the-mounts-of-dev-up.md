# A full disk destroyed the mounts of a development cluster

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Under `dev up --executors 6`, a disk that was full for a moment made every mount of an executor unsavable. With five executors, each allocated a sixteenth of the free space instead.
- **Cause:** `dev up` selected sparse pools for more than five executors.
- **Fix:** Its pools are always allocated. The executors divide one default headroom, and get at least 256 MiB each.
- **Cost:** An executor with a mount takes 256 MiB or more. For dozens, pass `--executor-flag=--sparse-pool`.
- **Test:** `TestDevClusterHasSmallAllocatedPools`, with `TestDiskThatAnotherProgramFills`.
