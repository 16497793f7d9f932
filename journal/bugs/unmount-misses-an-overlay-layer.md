# `unmount` and `rebase` ended a mount that was a layer of another overlay

**Symptom.** A sandbox mounted an overlay with a mount's directory as its lower layer. `unmount` and `rebase` succeeded on both backends, and deleted the files under it.

**Cause.** An overlay holds a private clone of each layer's mount, which is in no namespace. Its users have the outer overlay's device.
So the reference count showed a surplus, and the scan that followed found nobody.

**Fix.** The [BPF program](../warm-unmount.md) also counts the superblock's mounts that have the kernel's internal namespace, as those clones do. That needs no path.
A copy shares its superblock with other directories, so there the scan looks for its path in the options of each overlay. The scan of an overlay mount does too, if that has another mount.

**Rejected.** Answering `busy` for every surplus that the scan cannot explain: an exiting namespace can hold one for as long as the machine is loaded.

**Not covered.** On the copy backend, or without the program: a layer that was named by a relative path or through a symbolic link. Without the program, also an overlay mount that has no copy in another namespace.

**Tests.** `TestLayerOfAnotherOverlayIsBusy` and `TestOverlayIsBusyAsALayerWithARelativePath` in `internal/executor/snapshot/backends`.
