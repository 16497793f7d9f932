# Collected content of another generation fails an incomplete mount

**Found by** an independent tester (a model). **Closed** for a mount that begins after the other generation's last mount has ended. **Open** if that one ends later.

**Symptom.** A download of generation 1 does not finish. Generation 2 deletes files, and storage collects them. A mount of generation 2 with a valid lease then gets `EIO`
for files that storage has, or reads everything and is refused with `base_read_failed`. No read returns wrong bytes, and `commit --to-fork` saves the changes.

**Cause.** Both generations share the planned segments, and the [wrapper](../wrapper-files.md) reads ahead across files. The device server fails a request that includes a collected chunk, and records that for the segment.

**Fix.** Before an incomplete mount returns, it fetches the missing chunks of its segments that no mount on the executor pins. If storage has collected one, the incomplete segments are retired and planned again.

**What is open.** Chunks that another mount pins are not fetched first. If that mount ends or its lease expires, and storage collects them before the download ends, the symptom remains.

| attempt | result |
| --- | --- |
| Fetch every missing neighbor first | It closes the bug, but a fork's mount waited for all 9 MB of its sibling's own content, where it had fetched under 2 MB. |
| Answer such a request with zeros for the collected chunks | Not built. It costs a mount nothing, but returns wrong bytes unless the executor knows every mount that reads the segment, also after a restart. |

**Tests.** `TestCollectedNeighborsFailNoReadOfALaterGeneration` in `test/ondemand`, and `TestNeighborsThatLoseTheirMountFailAnotherMount` as an expected failure.
