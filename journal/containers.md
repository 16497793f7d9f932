# Executors in containers

## The device server

A container's processes end together, and a mount whose device server has ended cannot commit. A server in a second container did not suffice: it exited whenever it was idle,
and the executor then started its own inside its container.

- Moving the child into another cgroup would keep it alive, hidden from the runtime and on a deleted image. Rejected on paper.
- Letting the runtime restart the idle server meets Kubernetes's restart backoff. Rejected on paper.
- **`device-server --persistent` executes itself again when it is idle, and `executor --external-device-server` waits for it (chosen).** The server's logic is unchanged.

It needs no host namespace and no network, because it gets every file as a descriptor.

## Least privilege

The starting point was `--privileged`. A script mounted for root and for another user, read on demand, hit a size limit, replaced the container, committed, rebased, checked open files and unmounted.
It ran once without each of 13 capabilities, and without each device and `/sys/fs/ext4`. `KILL`, `SETFCAP`, `DAC_READ_SEARCH` and `LEASE` were not needed; docs/containers.md has the rest.

Every missing privilege gave an error or a warning but one: without `FSETID` a file of another owner lost its set-group-ID bit silently. The executor now refuses such mounts.

## Memory

An export held up to four windows of 16 MiB, and the collector let the heap double, so six exports exceeded 512 MB. Eight stalled exports also held all eight slots.

Fewer slots would have made the second fault worse, and a timeout would end exports whose readers are only slow. Now each export has one window of 2 MiB, and takes large ones from a shared pool
while that has any. A stalled export can slow the others, and cannot stop them. The cgroup's limit sets `GOMEMLIMIT` and the pools of exports, uploads and merges.

In a cgroup of 512 MiB, with 24 exports of 300 MiB, six imports of 60 MiB and a complete mount at once, the previous release was killed. This design finished in 9 s, with a peak of 361 MB.

## Trials

All ran on one machine, with Podman 4.3 and runc. No image registry was reachable, so the base image was built with mmdebstrap from Debian 12's packages.

| trial | result |
| --- | --- |
| The executor's container is replaced while a read waits for content | The read went on waiting, got all 400 MiB right, and the mount committed. |
| 32 attempts, each in its own container, change, build and test packages of golang.org/x/text. The container is replaced after 16 mounts. The commands are those of docs/containers.md. | 79 calls exited 75 or 76 and were repeated. The one attempt that passed was committed. |
| Its supervisor, which renews TTLs of 20 s, gets `SIGKILL` | 20 s later no mount and no pin of a mount was left, and there were 31 checkpoints. |
| Four containers with systemd and their own networks: the previous package is upgraded under four looping runs | 314 runs were saved, each once. Six exited 75 while the executor restarted, and one of those kept its mount. An open mount committed afterwards. |
| The same containers: a backup is restored into a new cluster, with one node installed from the tarball | The exports were equal. |

The DaemonSet has met only an API server. A node needs a kubelet, which would have taken over the machine's cgroups.
