# The gateway

The only API was a Unix socket that reaches every workspace. A platform's back end runs on machines without an executor, and must not show
one customer's files to another. A caller also chose its own `author`, and `export` and `delete --purge` left no line in the log.

All figures are from a 32-core Xeon that other work kept at a load average of 150 to 400. The two sides of each comparison alternate.

## Shape

| option | verdict |
| --- | --- |
| A proxy in front of an executor | It needs a privileged, stateful process behind it, and copies each byte once more. Not built. |
| An executor without mounts | Its cache would put tenants' manifests on a disk that each purge must wait for. Not built. |
| Its own process, with the executor's handlers | Chosen. `workspaceapi` needed only a source of manifests and a spool from the executor. |

**Identity.** A gateway has an executor's certificate. Storage would permit a new role exactly the same commands, so it would isolate nothing.
It has a session for its pins, and storage lists every session in a purge's `remaining` until that reports its erasure. A gateway that was
scaled away would so keep all later purges incomplete. It has no content at rest, so it reports the largest purge index in advance.
A loss or a restore voids that report, which a running gateway repeats within 10 s.

**Manifests.** A put needs its base's manifest. The gateway retains the last one of each workspace in memory for a minute, and a pin's
response carries the difference, as for an executor. The digest decides whether it fits, so a restore needs no invalidation.

## Authorization

The table names each call's rights and the fields that are workspaces. Tests derive from the protobuf descriptors that every call has a
row, and that every field with a workspace-like name is in it. The check reads no storage, so it cannot reveal what exists.

Checking the request was not enough. These pass a check of the names:

| leak | rule |
| --- | --- |
| A fork's first message, and the errors of a reused request ID, name its source. | They are redacted at the edge. The messages are in the replicated state, and operators need them. |
| A purge lists the forks that hold content. | One nameless entry for each kind. Dropping them would make the purge look complete. |
| A checkpoint is named by its ID alone. | The command carries the prefix, and storage gives the error of an unknown ID. |
| A watch follows an ID, and `undelete --as` can move that to another prefix between two polls. | With a token, each batch is followed by a read of the name. |
| `GetProgress` finds a call by its header. | The key includes the prefix. |

**No token reaches everything.** A prefix of `/` or `""` for operators would be what `tenant + "/"` gives for an empty variable, so both are invalid.
An executor that requires tokens has a second socket in its private data directory for `drain` and the like. Exempting root on the main
socket was simpler, but a supervisor usually is root, and would be unconfined whenever it forgot its token.

**Library.** go-jose has JWT, JWK and thumbprints in one module. golang-jwt needs two more for a JWKS, and those do not read a file again.
Its own JSON decoder is case-sensitive and rejects duplicate claims.

**Limits** count by the hash of the payload. The hash of the whole token would give an ECDSA token a second set, through its other valid signature.

## Rejecting an upload early

The executor used to read a whole upload before any response. A gateway cannot do that for a caller without a token. The first version
lost the rejection in a test: Go's transport reports a failed write even if the response has arrived, so an expired token gave
`outcome_unknown`. Both clients now stop sending at a failed write, and read on.

## Cost

`go test -tags integration ./test/gateway -run '^$' -bench FileCalls/small -benchtime 300x -count 3`, as the ratio of medians, gateway to socket:

| 1 KiB | verifying each call's signature | with a cache of verified tokens |
| --- | --- | --- |
| `cat`, Go client | 1.11, 1.21, 1.21 | 1.01, 1.07, 1.05 |
| `put`, Go client | 0.94, 0.99, 1.00 | 0.99, 0.89, 0.91 |
| `snapws cat`, with a handshake | 1.24, 1.13, 1.20 | 1.25, 1.23, 1.14 |

A verification takes 182 to 201 µs, and a cache hit 1 µs. The load stretches both sides, so an idle machine may show larger ratios.
With a connection for each call, the Python client's `cat` took 2.26, 2.43 and 2.65 times as long as through the socket. With [reused connections](python-client.md#one-connection-for-each-call)
it takes 1.19, 1.10 and 1.14 times. Those are medians of 300 alternating calls, at a load of 380.

512 MiB of random data over a veth pair shaped to 1 Gbit/s, which allows 4.3 s: `cat` took 4.8, 5.4 and 6.4 s, and `put` 6.9, 7.5 and 8.3 s.
The put received for 4.5 to 4.7 s and then uploaded to storage for 2.0 to 3.1 s. A pin and a stage for as long as the slowest client sends seemed to be the price of overlapping the two.
But a pack needs neither until a commit names it, as in a mount's early upload. So each 16 MiB is now uploaded as it arrives. The base is pinned for a moment, to leave out its chunks.
With a client that sends 256 MiB at 1 Gbit/s, which allows 2.15 s (`-bench FileCalls/large/paced-put`), a put took 2.65, 2.59 and 2.62 s without that, and 2.22, 2.21 and 2.21 s with it, on an idle machine.
The price is that an abandoned put leaves its packs for ten minutes, which count against its token. A tar archive is still stored only at its end.
On loopback, 256 MiB took 0.79 (`put`) and 1.14 (`cat`) times as long as through the socket.

The audit line is within the noise: a Python `cat` through the socket took 3.15, 2.82 and 2.67 ms on release 53cc2b5, and 3.09, 2.60 and 2.55 ms with it.

## Details

[The manual](../docs/gateway.md) has the rules. These hold too:

- An upload counts at its unpacked size: the decompressed archive or the files' sizes, plus 2 KiB and 8 times the length of its path and link target for each entry, also for a directory that a path only implies.
- If an operator forks across prefixes, the other name is removed from `log`, `watch` and errors.
  A purge's `remaining` has one entry without a name for each kind of holder that it hides, and gives no checkpoint IDs.
- A `watch` ends with `not_found` once its workspace has another name.
- A purge does not wait for a gateway, which keeps no content, and manifests only in memory for about a minute.
- A token's `nbf` may be a minute ahead. A mount's cgroup may not overlap that of a mount which the token does not reach.

## Tracing

Nodes only continue a caller's trace. Starting their own would trace every heartbeat and poll, or need a list of exceptions.

OpenTelemetry's HTTP exporter links gRPC, which adds 5 MB to the binary and 0.4 ms to its initialization. Yet the median CPU time of
`snapws version` rose from 14.5 to 20.3 ms. The wrong guess was page faults. With `GOGC=400` the difference was 0.7 ms: 200 kB more of
initialization had crossed the threshold of the first garbage collection. A command now runs its first 100 ms at that setting.

| `snapws version`, medians of 300 | wall, ms | CPU, ms |
| --- | --- | --- |
| release 53cc2b5 | 20.8 | 16.4 |
| before tracing | 18.1 | 14.5 |
| with the exporter | 20.9 | 20.3 |
| and the deferred collection | 18.0 | 14.7 |
