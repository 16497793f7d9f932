# The package under systemd

The units had been written from the manual and never run. The test machine was a Debian 12 virtual machine (systemd 252, Linux 6.1.0-50, ext4) under
QEMU's software emulation, with one storage node and one executor. It followed docs/deployment.md with the first version's package, and then upgraded.
A real distribution's kernel came with it, which found [a wrong answer](erofs-merged-reads.md).

## What failed

| what was done | what happened | fix |
| --- | --- | --- |
| `systemctl kill -s QUIT`, as a stand-in for a panic | The unit stayed failed. Go exits 2 after a crash, and `RestartPreventExitStatus=2` was meant for a bad configuration. | Every exit restarts. A bad configuration now fails `systemctl start` and is retried each second. |
| `snapws cluster status` right after `systemctl enable --now` | The socket did not exist yet, and the error named a development cluster's. | `Type=notify`. Clients default to the system socket wherever `/etc/snapws` exists. |
| A supervisor with `PrivateTmp=yes` created `/tmp/m` and mounted there | The executor mounted on the host's `/tmp/m`. The run wrote into its own empty directory, and the commit said "No changes". | After mounting, the executor compares the path, or else its parent, with the one under the caller's `/proc/PID/root`. `TestMountHiddenFromItsCallerIsRefused` |
| `snapws run` under `PrivateTmp=yes` | "fork/exec /usr/bin/sh: no such file or directory" | The error names the directory and `TMPDIR`. |
| A workspace held an ext4 image with a label | udev probed the segment's loop device, and linked `/dev/disk/by-label` to it. A run could so imitate a disk of the host. | A udev rule turns the probe off for segments. |

The visibility check could have been in the clients. In the executor it is written once and needs no new field. It passes if the caller has neither
path, because a supervisor in a container may hand a host path to a container runtime. It also passes if the executor may not read the caller's `/proc` entry.

`TasksMax` was 7,056 by default on that machine. Nothing reached it, but a Go process that cannot start a thread exits, so the units lift it.

## What worked at once

- Bootstrap as `snapws` under the storage unit's sandbox, `doctor`, and `socket-group`.
- Mount, commit, rebase, `run --at` and bubblewrap as the supervisor's user, with shared propagation, and from a unit with `ProtectSystem=strict`.
- Complete and lazy mounts with uncommitted changes, across a restart, a crash, a stop, a package upgrade, a reboot (also one under `/tmp`), and removal and reinstallation.
- Removal stops the units and leaves mounts in place. A purge keeps data and identities.

## Monitoring

Prometheus 2.42 scraped five storage nodes and four executors under a load with conflicts, errors, peer fetches, eviction and collection.
Each of the dashboard's 22 queries returned data, with every label that its legend names. One also returned an empty series for each executor,
and now selects the storage job. With two storage nodes killed, `SnapwsQuorumAtRisk` and `SnapwsStorageNodeDown` became pending; with three, `SnapwsNoLeader` fired.

The dashboard has not been loaded into Grafana, which neither Debian 12 nor the available conda-forge packages had. Its layout is unchecked.
