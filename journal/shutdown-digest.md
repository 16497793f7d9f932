# Trusting a mount after a reboot

A power loss can keep a file's name or size without its data, and a commit would save that as the run's edit. Release 53cc2b5 judged each file by its ctime, size, extents and last bytes,
marked the suspects by inode, and took certain later changes for a confirmation. That took 657 lines. Testers broke it five more times, in both directions:
[an overwrite with an extension](bugs/torn-uncommitted-edit-is-committed.md), [a failed append](bugs/failed-append-confirms-a-torn-file.md), [an unscannable path](bugs/failed-scan-leaves-torn-files-unmarked.md),
[copied times](bugs/copied-times-confirm-a-torn-file.md), and [a lost confirmation](bugs/confirmation-after-a-write-is-lost.md).

| option | verdict |
| --- | --- |
| More conditions on metadata | An overwritten page can reach the disk before its ctime, so no condition is sound. |
| Trust the file system's clean-unmount flag | It exists only for a file system that the executor owns, and a write can fail during that unmount. |
| Fence every mount after every reboot | Sound, but a planned reboot would need a flag for each mount. |
| **Fence unless the content has the digest of an orderly stop** | Chosen, in `executor/shutdowndigest.go`. |

The backend stores the boot ID and the superblock's identity with each new mount, in a record that it wrote anyway, so a mount costs nothing more.
A stop costs one capture and one synced write for each writable mount. A start after a reboot hashes each mount's changes, or all of a copy.

- A mount that looks unchanged is fenced too: its changes may be what was lost.
- The digest is removed at the next start. Otherwise a later power loss that undid all newer writes would reproduce it.
- A run that writes between the stop and the reboot is fenced, although nothing was lost. [That refusal stays](bugs/check-for-torn-files-refuses-too-much.md).
- If a run writes after the stop and a power loss drops all of those writes, the mount is trusted, with the content that it had at the stop.
- The pool is unmounted with its last overlay if the executor is dead, which counts as a reboot.

**Not built:** a descriptor in the device server that outlives the executor, so that `syncfs` would report the errors of its downtime. The kernel keeps an error until some `syncfs` reports it,
and no other program can open the pool. On a shared file system, another program's `syncfs` during the downtime can still hide one.

A model that did not write the code checked that remainder. Without the descriptor it spans the executor's whole downtime, not only the time in which every snapws process is dead, as the known issue used to say.
The descriptor would narrow it, but nothing can close it: the kernel reports an error that was already seen only to descriptors that were open before.
On ext4 and Btrfs, [the file system's own count of errors](bugs/media-error-leaves-no-record.md) has since closed it.
