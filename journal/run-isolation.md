# Isolating `run`

## Problem

A run had its user's access. It could use the executor's socket, read a sibling's mount by path, and with `--owner` still read it through
`/proc/PID/cwd`. Its path was new each time, which broke virtual environments and pointed a saved Git worktree at another run's mount.

## Options

| option | verdict |
| --- | --- |
| A root file system built from an allowlist | The only one that also hides paths that appear later. Rejected for the default: runs use their user's tools, caches and shared directories. |
| Landlock | It only allows hierarchies, so it cannot deny one directory inside `/tmp`, and Linux 6's cannot restrict Unix sockets. Not built. |
| Covers in a private mount namespace | Chosen. The executor lists what to cover. |

Each part was checked by removing it and running `test/isolation`:

| removed | what the run reached |
| --- | --- |
| the PID namespace, with privilege | a sibling's file through `/proc/PID/cwd`. Runs in user namespaces still could not, so those get no PID namespace. |
| hiding sockets | the executor's socket, and another mount's |
| private propagation | nothing at first, because the tests' own namespace is private. The test now mounts under a shared mount. |

A cover over the socket file would vanish when a restarting executor unlinks it, so the socket's directory is replaced by a tmpfs that shows its other entries.
Files that a run created in that tmpfs vanished without an error. So it is read-only unless the directory is sticky, and a mount socket in a directory that the run may write
is covered by itself, and again by the helper (below) after a restart. The executor's socket keeps the tmpfs: a run that won the helper's race there would reach every workspace.
A mount of the copy backend is a plain directory, and no propagation rule hides a later one. So all runs of a user mount under one parent, which is covered as a whole.

Inherited mounts are covered and not unmounted: a user namespace cannot unmount them, and the cost would grow with the number of runs.
The kernel drops them when the executor removes their directories.

## Cost

`snapws run w --owner 54321:54321 -- true` as root, 40 alternating runs each against one executor, on 32 cores with a load average above 40.
Isolation starts the executable a second time, as the helper.

| command line | median | slowest |
| --- | --- | --- |
| the last release | 49 ms | 99 ms |
| `--no-isolation`, which adds a mount socket and a home directory | 67 ms | 108 ms |
| isolated | 90 ms | 127 ms |

A run that keeps its user and has nothing hidden, which means root's, now needs no helper: a thread of `run` builds the mount namespace and starts the command. The others still need one, as process 1 of their PID namespace or to enter a user namespace.
On 8 quiet cores, ten of root's runs in a row took 30 to 34, 30 and 24 to 25 ms each in three clusters, against 23 to 24, 20 and 16 to 18 in the last release. With the helper, on a loaded machine, they took 1.6 times the release's.

`mount` and `commit` themselves do nothing more unless a mount socket is requested.

## Paths that appear later

A copy-backend mount or a mount socket that was created later, outside the covered parent, had only its permissions, which admit runs of the same user.

| option | verdict |
| --- | --- |
| Refuse such a mount while a run could reach it | `mount` would fail beside any `run`. |
| Check the peer of a mount socket | It does nothing for a directory. |
| The executor enters the run's namespace | A Go process cannot join a user namespace, because it has threads. |
| **The helper stays in the run, and the executor asks it for a cover** | Chosen. A copy is covered while it is empty, and the cover follows its rename. |

The helper listens beside the run's mount, so a restarted executor needs no registration. Only runs of the new path's owner in another parent are asked, so runs alone ask nobody.
Without privilege the helper is one more process for each run. A run can still open the new path between its creation and the cover: no permission separates processes of one user.
