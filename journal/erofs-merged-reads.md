# Wrong bytes over loop devices

## The problem

Before Linux 6.15 the overlay backend gives EROFS one loop device for each segment. EROFS reads block devices through iomap, whose
readahead adds a page to the pending request if the page's sector follows the request's last one (`iomap_readpage_iter` in
`fs/iomap/buffered-io.c`). It does not compare the devices. So if one chunk of a file ends at some offset of one segment, and the next starts at
the same offset of another, the second is read from the first one's segment.

The run then reads other bytes, with no error, which breaks P2. An edit of that file copies them up, and the commit saves them.
Such layouts do arise, because full chunks lie at multiples of 256 KiB, a download fills several segments at once, and an edit can put a file's
new chunks into another. After the fix, a cold mount of a 16 MiB file and an edit of its start had one. The wrong bytes themselves were seen only
in the test's constructed layout: three such attempts through the first version's command line read correctly.

No test had found it. The suite had run on Linux 7.3 only, also for the loop-device path. The suspicion came from reading how the
kernel uses a chunk index.

| `TestAdjacentOffsetsInDifferentSegments` | before | after |
| --- | --- | --- |
| Linux 7.3, file-backed and loop devices | passes | passes |
| Debian 12's 6.1.0-50 in QEMU, loop devices | wrong chunks | passes |

## Options

| option | verdict |
| --- | --- |
| Use the copy backend on affected kernels | Correct, but every mount on Debian 12 would copy the tree, and the release that changed the behavior is not known. |
| Turn readahead off for the image's device | Each page of every file would be its own request, and a large folio or `fadvise` could still span two chunks. |
| Move one of the two chunks in the cache | The collision belongs to a pair of chunks in one file, and segments are shared and immutable. |
| Give the second chunk another address | Chosen. |

A colliding chunk is addressed through a second loop device over its segment, which starts one block later. Its address is then one
block lower, and the kernel begins a new request. This costs one more loop device for each segment that has such a chunk, and nothing otherwise.

The rejected options were not built. Since the mount test cannot fail on a recent kernel,
`TestNoChunkContinuesAnotherDevicesAddress` checks the addresses themselves.
