# Mounts were on demand by default

**Found by** a review (by a model) of the unreleased changes against the released promises.

**How it showed.** A `mount` without flags returned before its bytes were local. Its reads then needed the executor and the network, and waited without a storage majority.
The last release promises that they need neither.

**Cause.** The default had been changed for speed.

**Fix.** A mount is complete unless it has `--lazy`, in `mount`, `run`, the benchmark and both clients. The tests that had on-demand mounts by default ask for them, so their workload is unchanged.

**Cost.** A cold mount waits for the whole workspace again: 1.9 s in place of 0.3 s for 2 GB, in [the measurements](../earlier-figures.md#steps).

**Test.** `TestDefaultMountNeedsNoOtherProcess` in `test/ondemand`.

**Later.** The default is on demand again, [with a standby and a detachment](../device-standby.md). That test is now `TestCompleteMountNeedsNoOtherProcess`.
