# Finding an overlay's users in constant time

A sequential warm run took 63 ms, of which about 45 were the unmount's [scan of all processes](bugs/unmount-misses-users.md) and the pause between two scans.
The scan exists because `umount` sees neither other namespaces nor detached mounts, and the kernel lists no detached mount.

| option | verdict |
| --- | --- |
| Skip the scan for `run` and for mounts with a cgroup | It weakens the promise for those, and leaves the clients' runs and plain unmounts slow. |
| Drop all references and see whether the superblock ends | Exact, but a detached mount cannot be cloned, so a refusal could not restore the path. |
| Scan only the processes whose processor time has advanced | Still linear, and useless beside thousands of busy runs. |
| Scan only if another program has taken a mount ID since | Constant on an idle machine, and always a scan on one that starts containers. |
| Read the superblock's `s_active` | Every new namespace inherits a copy, so parallel runs would always find a surplus. |
| **Read the reference count of the root directory** | Chosen. |

Every mount, descriptor, working directory and mapping holds a directory entry, and each entry holds its parent. A remount without flags drops the unused entries.
What then remains on the root is the superblock, the executor's own descriptors, one reference for each mount, and the users.
Inherited copies are the mounts that cover the same directory, which the superblock's list of mounts shows. Any other reference is a surplus.

No system call reports either number, so a BPF program of the type `syscall` reads them, with offsets from the kernel's BTF. It is attached to nothing.
It only ever spares the scan: a surplus, or a kernel that refuses the program, leads to the same scan as before, which also names the process.
A kernel that held fewer references than these rules say would make every unmount scan. The list's layout from before Linux 6.18 is written from memory of the source, and has not run.

An exiting namespace keeps its references for an RCU grace period after it has left the list, so a surplus is counted again for 25 ms before the scan.

The gain is in [the warm path's figures](warm-runs.md).
