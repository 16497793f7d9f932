# The start-up time of a command

## Problem

A supervisor that drives snapws from the command line starts the executable three times a run, and a warm mount takes the
executor only a few milliseconds. One executable holds the client, the executor and the storage node, and Go initializes every
linked package before `main`. `snapws version` took five times as long as an empty Go program.

## Measurements

Each variant was started 300 times, in rotation with the others, through `posix_spawn`. The machine was a 32-core virtual machine
shared with builds and tests (load average 20 to 42), so compare the rows and do not read them as absolute figures.

| variant | median ms | minimum ms | page faults | context switches |
| --- | --- | --- | --- | --- |
| empty Go program | 4.5 | 2.6 | 316 | 7 |
| only cobra and the Go client | 9.4 | 5.7 | 697 | 60 |
| snapws, metrics registered during initialization | 22.0 | 13.5 | 1,219 | 204 |
| **snapws, registration deferred** | **17.4** | **11.2** | 1,097 | 98 |
| the same, code prefaulted with `MADV_POPULATE_READ` | 18.1 | 11.8 | 1,190 | 112 |
| the same, data prefaulted with `MADV_POPULATE_WRITE` | 17.5 | 11.3 | 1,182 | 96 |

`GODEBUG=inittrace=1` blamed our own packages first, although they allocate almost nothing: 0.9 ms for the pack store and 0.8 ms for
consensus. `prometheus.Register` starts a goroutine and waits for it on a channel, and during initialization the main goroutine is locked
to its thread, so each metric cost thread switches. `internal/metrics` now queues the collectors until a node serves them.
That is the only change that gained anything: 4.6 ms, a fifth. A lint rule keeps `promauto` from coming back.

I expected page faults in the 40 MB executable to be the rest, since `perf` puts a quarter of the time in the fault handler.
Prefaulting the executable's segments gained nothing and removed no faults.

What remains is flat: about 250 packages initialize in about 5 ms, and the largest are Prometheus's default registry (0.5 ms), the
regular expressions of minio-go (0.5 ms), `cpuid` (0.3 ms) and our protobuf descriptors (0.3 ms). The command itself, with building all
cobra commands and one RPC, is a tenth of the profile.

## Options not taken

- **A separate, thin client executable** would reach the second row, 8 ms less on that machine. It gives up the single file that is
  every role, and `go run ./cmd/snapws demo`.
- **Running the client from an `init` function, before the servers' packages.** Go initializes the ready package whose path sorts first.
  `net/http` is among the last to become ready, and Pebble, Prometheus and minio-go all sort before this module. Only a package that
  imports nothing but `syscall` runs early enough.
- **Such a package forwarding `argv` to the executor**, as Mercurial's `chg` does, could approach the first row. It needs a second protocol,
  and timeouts, signals and the distinction between exit codes 75 and 76 written a second time without `os`, `time` or `fmt`.

The last two were not built. A supervisor for which these milliseconds matter uses the Go or Python client, and starts no process.
