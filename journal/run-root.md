# One root for what a run creates

## Problem

An isolated run hid other paths one by one. Only the command line's isolated runs shared a covered parent. The clients' runs, and runs with `--no-isolation`, mounted directly in `/tmp`.
A helper covered those after they appeared, and only for one executor. Five related bugs had the same shape: a path or mode that snapws relied on was the run's or the host's to change.

## The root

Every path that snapws chooses is in `$TMPDIR/snapws-runs-uid<UID>`.

| question | options | choice |
| --- | --- | --- |
| location | fixed, as in `/run`; under `TMPDIR` | `TMPDIR`. Copies need a disk, and a containerized executor shares one directory with its callers. |
| mode | 0700; 0711 | 0711, because a client's work can run as the mount's owner. Each isolated run keeps a directory of mode 0700 inside. Earlier releases refuse 0711, hence the new name. |
| removal with the last run | yes; no | No. That deleted a retry loop, and the executor's special mode for this name. |

The helper stays for paths that a caller chooses. Without it, a run would reach more than before.

## A run inside a run

Root's run has a slave namespace, which receives nothing on a machine whose mounts are private.

| option | verdict |
| --- | --- |
| Make the host's mount shared | It changes the whole machine, and each mount then propagates to every run. |
| Make the root a shared bind mount, as `ip netns` does | The scratch directory could no longer be deleted. |
| The inner `run` returns to the host's namespace | It loses the outer snapshot, which has its script, and the clients gain nothing. |
| **The executor attaches a clone in its caller's namespace** | Chosen. The clone is like an inherited mount, which unmount already handles. It is limited to the root, where removing the mount point detaches it. |

## Recognizing another executor's mount

The plan was to replace the root's extended attribute by the mount table. That identifies overlays and paths in a root, and now does so for bind mounts of subdirectories.
It cannot identify a copy at a path that the caller chose, so a copy has an empty file beside it. The attribute stays: only it identifies a copy whose root alone is bound into a container.

## Files that deny reading

A child in a user namespace opens them, and passes the descriptors back. Running the whole executor in such a namespace would have hidden every other process's links in `/proc`.
A descriptor of a directory without search permission allows no lookup, so each entry in it takes a request too. fanotify refuses a mark on an unreadable file, so a lease detects its writers.
This replaced a journal of temporary modes, which took four syncs for each open. Without user namespaces such a file is refused.

## Cost

As an ordinary user on the copy backend, alternating with the last release, on 32 cores at a load of 210:

| operation | 53cc2b5 | now |
| --- | --- | --- |
| `run -- true`, median and slowest of 21 | 460 and 3,419 ms | 390 and 1,484 ms |
| commit of one file with mode 000, three runs | 131, 470, 624 ms | 993, 2,054, 627 ms |
| commit of 500 such files, three runs | 47.9, 19.9, 14.0 s | 0.46, 0.68, 0.56 s |

At that load only the last row is beyond the noise. An executor's first such commit also starts the child.

## Tried and not kept

Both were tried with `mount`, `chattr` and the real tools, on Linux 7.3 and ext4.

| attempt | gain | why it was dropped |
| --- | --- | --- |
| The ancestors of `--at` on a private, read-only tmpfs | The host cannot replace the path. | With `--at ~/project`, `git config --global`, `npm cache verify`, `python -m venv ~/venv` and `mkdir ~/.local` all failed. Every path below `/tmp` would be refused. `run` now checks the path every 100 ms, and kills the command. |
| The immutable flag on the directory under an overlay | After a reboot, root's writes got `EPERM`. | `ls` still exited 0 without entries, so the wrong answer stays. `mv` and `rm -rf` of any ancestor's contents failed on it, which would break every cleanup after a killed executor. |
