# Collected content of another generation fails an incomplete mount

**Found by** an independent tester (a model). **Closed.**

**Symptom.** A download of generation 1 does not finish. Generation 2 deletes files, and storage collects them. A mount of generation 2 with a valid lease then gets `EIO`
for files that storage has, or reads everything and is refused with `base_read_failed`. No read returns wrong bytes, and `commit --to-fork` saves the changes.

**Cause.** Both generations share the planned segments, and the [wrapper](../wrapper-files.md) reads ahead across files. The device server fails a request that includes a collected chunk, and records that for the segment.

**Fix.** A mount never requests a missing chunk that is not its own. If those *neighbors* have at most 1 MiB, it fetches them before it returns, and plans its segments again if storage has collected one.
Otherwise it gets an image of its own, mounted with `directio`, whose reads bypass the wrapper's page cache and so cover only the blocks of a file. A recovered mount always takes the second way.

| attempt | result |
| --- | --- |
| Fetch every missing neighbor first | It closes the bug, but a fork's mount waited for all 9 MB of its sibling's own content, where it had fetched under 2 MB. |
| Fetch only the neighbors that no other mount on the executor pins | The first fix. The symptom remained if that other mount ended later, and a mount could wait for gigabytes of deleted files. |
| Answer such a request with zeros for the collected chunks | Not built. It returns wrong bytes unless the executor knows every reader of the segment, also after a restart or a lazy unmount. |
| Keep the other mount's pin in storage until the download ends | Not built. The delay would have to survive a restart, and a purge would wait for it. |
| Give the new mount segments of its own | Not built. It copies all that has arrived, and the first mount's segments would never complete. |
| **`directio` beyond 1 MiB of neighbors** | Chosen. The fork's mount still fetches under 2 MB. |

**Costs.** Such a mount builds a base image, and makes one request for each file of a scan, for as long as it is open. Mounts after the download get a buffered image again.
If storage does collect a neighbor, the shared segment never completes. The mount then keeps reading through the device server and the executor, from the copy that the download makes elsewhere.

**Tests.** `TestCollectedNeighborsFailNoReadOfALaterGeneration`, `TestNeighborsThatLoseTheirMountFailNoRead`, `TestMountFetchesSmallNeighborsFirst` and `TestMissesOfForksAreResolvedInTheirOwnWorkspaces` in `test/ondemand`.
