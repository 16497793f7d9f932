# Two tests raced the executor's background work

**Found by** CI at a load average of 250. In both the test was wrong, and no assertion changed.

| test | how it showed | cause | fix |
| --- | --- | --- | --- |
| `TestRebootKeepsChangesCommittable` | Every file of the mount was missing. | An executor is ready after 10 s even if a mount is still being recovered, and that mount's path fails meanwhile, as documented. The recovery took longer. | The harness's `WaitReady` also waits until each mount has had its first attempt, for every test. |
| `TestAppendToALargeFileMovesOneChunk` | The commit "wrote" 1.2 MB. | It measures all writes of the process, and the lazy mount's download was still filling the cache. | The writer's mount is complete, as it was in the last release. |
