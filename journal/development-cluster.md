# Processes, ports and sockets of the development cluster

Tests kill nodes, restart them from `argv` much later, and run many clusters at once. Each choice below closes a way in which that fails.
None was made on measurements.

| problem | rejected | chosen |
| --- | --- | --- |
| `dev down` signals a reused process ID | comparing `/proc/PID/cmdline` or the start time, which is racy and fails for a node restarted by a wrapper | The node holds a POSIX lock on its pid file. `F_GETLK` names the holder, and the signal goes through a pidfd. The file's content is for other programs only. |
| A dead node's port is taken before it restarts | binding port 0, which gives ports from the range that outgoing connections use; a loopback address per cluster, which changes the `127.0.0.1` URLs that programs expect | Blocks of 20 ports outside the ephemeral range, claimed by a symbolic link to the cluster's directory. The claim lapses when the directory is deleted. |
| A socket's path exceeds 107 bytes | a second directory under `/tmp`, with its own lifetime and permissions | Both sides open the directory and use `/proc/self/fd/N/socket`. |
| `dev down` meets unsaved work | refusing, which leaves processes running; discarding | It unmounts what is saved, stops the nodes, and detaches the remaining kernel mounts. Their changes stay in the data directory, and return as after a reboot. |

## `run --at` without root

A user namespace allows the bind mount, but not creating `/workspace` in a root-owned `/`. The helper covers the nearest existing ancestor
with a tmpfs, and binds each of its entries back. That would hide new files in that directory from the host, so it is done only where
the user cannot create any. Elsewhere the mount point is created on the host and left there: removing it would detach the mounts of
concurrent runs at the same path.
