# A mount whose neighbors were collected never becomes complete

- **Status:** open. Nothing is lost.
- **Found by:** a tester, which is a model. It had been a lead for 6d97976.
- **Trigger:** A default mount shares an incomplete segment with an earlier generation, as after a rebase during its download. Storage collects that generation before the download has ended, which takes a download that outlasts the retention.
  `delete --purge` of a fork whose download the mount shares has the same effect.
- **Symptom:** The mount has `missing_bytes` 0 and stays `complete: false`. It needs its device server until the unmount, and the cache has its content twice: 311 MB for a workspace of 100 MB.
- **Cause:** The segment can never be filled, so `completeView` retires it and copies its chunks. The mount keeps reading the retired one, whose loop device therefore never switches.
- **Test:** `TestCollectedNeighborsKeepAMountIncomplete` in `test/ondemand`, an expected failure.

| option | why it was not built |
| --- | --- |
| Switch to the sparse file if no pinned generation has a missing chunk | An overlay that the executor no longer knows, such as a discarded one with a process inside, would read zeros instead of `EIO`. |
| Give each mount segments without missing neighbors | Each mount of a newer generation during a cold download would copy the workspace, which is common where this bug is rare. |
| Keep the earlier generation pinned in storage until the download ends | The pin would outlive its mount, and delay purges and the collection for a background download. |
