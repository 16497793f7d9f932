# One page for each byte

## The problem

EROFS copies each byte from its device's page cache to that of its own file. A full read from disk took 2.2 bytes of page cache for each byte, and with [wrappers](wrapper-files.md) a cold one took up to 3.3.
On virtual machines that return free memory to their host, new pages are the largest cost of such a read.

The device server already dropped what it had served, but read it back as soon as the loop devices had switched, for a second image over the complete files. That image also began with no cached page.

## What changed

1. **A switched layer stays.** Through wrappers, a scan after the download takes 0.45 s against a file-backed image's 0.40 s, so a second image gains little. Later mounts share the first, with its pages, and nothing is read back.
2. **A dropper for each layer** polls `cachestat` of its wrappers, and of the large segments that were mostly on disk when the layer was built. It drops a region of 2 MiB one interval after it was found cached.

| option | verdict |
| --- | --- |
| Drop each whole wrapper every 200 ms | 1.51 pages, but 7.3 s of processor time for each GB, against 6.3 to 6.5. The likely cause is that it drops readahead that nobody has used yet. |
| **Drop only the regions that the previous pass saw** | Chosen. |
| Drop segments that were cached before the layer, too | Not built. Their pages are not new, and they serve peers and the next image. |
| `directio` for the image | It is one switch for all devices, and sends every small file to the disk. |

## Costs

- A mount that begins between the end of a download and the switch builds its own image. So does one after the layer's ten idle minutes. Both read from the disk what an earlier scan dropped.
- A cached layer keeps up to nine loop devices for a workspace of up to 8 GB.
- A peer that fetches a dropped region makes this executor read its disk.

## Result

On Linux 6.18, which has no wrappers, [one run of 2 GB](wrapper-files.md#without-wrappers-linux-618) took 1.44 bytes for each byte cold and 1.31 from disk, against the release's 2.74 and 2.21.
The chosen dropper has not been timed with wrappers.
