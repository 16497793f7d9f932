# An isolated run could read the mounts of another executor on its machine

**Found by** reading the code (a model).

**Cause.** `run` recognizes other executors' overlays by their source, and looked for `/mounts/mounts/` in it. The source has `/mounts/overlay/mounts/`.
The tests missed it because the executors of a development cluster are also asked for their mounts.

**Fix.** The right infix. **Cost.** One more mount for each such overlay when a run starts.

**Test.** `TestRunCannotReadAMountOfAnUnrelatedExecutor` in `test/isolation`.
