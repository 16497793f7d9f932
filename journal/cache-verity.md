# Kernel verification of cache segments

An overlay mount reads segments without any process, so [only the kernel could verify those reads](bugs/running-mount-reads-a-damaged-cache.md).

## The attempt

On Linux 7.3, a sealed file of 128 MiB stood for a segment, in a file system on a loop device. Six of its bytes were then overwritten in the unmounted image.
The image was in the host's page cache, and the machine was busy, so the times show only the processor cost.

| option | enabling it | three reads after a remount | read of the damaged file |
| --- | --- | --- | --- |
| fs-verity, ext4 made with `-O verity` | `EOPNOTSUPP` | 42, 41, 39 ms, unverified | wrong bytes |
| fs-verity, Btrfs | `EOPNOTSUPP` | | |
| dm-verity | no device mapper | | |
| Btrfs data checksums | the default | 53, 55, 53 ms | `EIO` |

The kernel has none of `CONFIG_FS_VERITY`, `CONFIG_MD` and `CONFIG_MODULES`. So no test here could run verity code, and none was added.
Whether EROFS honors fs-verity of its backing files is untested. Neither kind covers the tail segment, or one that a download is still filling.

Btrfs catches corruption below the file system for about 0.1 ms per MiB. It does not catch an overwrite through the file.

## What changed

A mount over a segment that was known to be damaged could still commit changes without new chunks. But `grep x file >out` empties a file because of a wrong byte,
and a link target or a name can hold such bytes. `checkBase` now refuses every change, which also removes a walk over the saved tree.
