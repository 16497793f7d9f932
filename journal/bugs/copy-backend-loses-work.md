# The copy backend lost mapped writes, stranded a mount, or saved a mode of its own

**Found by** independent testers (models).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| In a container's root, a commit saved half of a mapped write, and the rest was lost. | On overlayfs a mapping holds the file of the layer below, so the file counted as closed and was cached. | Each pass there lists the writable mappings, and caches no file that changed since. | `TestMappedWritesToACopyOnOverlayfs` |
| `mkdir -p` during a rebase left the mount under its hidden name, out of every command's reach. | The target's name was free while the copy was hidden. | The copy is exchanged with a dangling link. A disk with no room for that link still leaves the name free. | `TestPathOfAHiddenCopyCannotBeCreated` |
| After a kill, an executor without root committed the read permission that it had added. | The old mode was only in memory. | It is recorded first, and recovery restores it. The record is not synced. | `TestModesOfAnInterruptedCaptureAreRestored` |

**Cost.** Not measured. On overlayfs a commit reads `/proc/*/maps` twice.
