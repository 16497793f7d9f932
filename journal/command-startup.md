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
Of these variants it is the only one that gained anything: 4.6 ms, a fifth. A lint rule keeps `promauto` from coming back.

I expected page faults in the 40 MB executable to be the rest, since `perf` puts a quarter of the time in the fault handler.
Prefaulting the executable's segments gained nothing and removed no faults.

What remains is flat: about 250 packages initialize in about 5 ms, and the largest are Prometheus's default registry (0.5 ms), the
regular expressions of minio-go (0.5 ms), `cpuid` (0.3 ms) and our protobuf descriptors (0.3 ms). The command itself, with building all
cobra commands and one RPC, is a tenth of the profile.

## Forwarding the command line: built, measured and removed

Commit fa0046a has the code that this section describes.

On an idle 8-core virtual machine the start was still most of a step: `snapws version` took 12.7 ms and an empty Go program 2.9 ms,
while a warm mount through the Go client took 9 ms. `GOGC=off` (12.9 ms) and `GOMAXPROCS=1` (12.1 ms) changed nothing. `perf` put 44% of the
process in package initialization, spread over dependencies that the servers need.

Go initializes the ready package whose path sorts first, and `net/http` is among the last to become ready. So the Go client cannot run before Pebble,
Prometheus and minio-go, but a package that imports only `syscall` can: it is the 19th of about 250. `internal/forward` is that package.
Like Mercurial's `chg`, it sends its arguments and working directory to the executor, which runs the same cobra command on an in-process client.

| SMALL tree, median of 15, three alternating runs | warm mount, ms | save, ms |
| --- | --- | --- |
| before | 25.7, 25.0, 25.9 | 25.4, 22.7, 24.2 |
| **forwarded** | **15.7, 14.7, 15.1** | **15.4, 14.1, 14.7** |
| Go client, no process | 9.2, 8.5, 9.1 | 9.2, 8.2, 7.7 |

This design was first rejected, because timeouts, signals and exit codes 75 and 76 would be written a second time without `os`, `time` or `fmt`.
These rules avoid that:

- **The early code handles only a prompt success.** After 100 ms, an error or a long output, the program initializes as usual, and the ordinary
  code reads the rest of the reply with its signal handlers in place. A lost reply is 76 (75 for `status`). A signal within the 100 ms kills the process, which promises nothing.
- **It does not interpret.** It guesses the socket and the command, and the executor declines if its parser disagrees, as with `-m --socket`.
  Usage errors and `--help` are declined too. A declined command has done nothing, and runs locally.
- **Only the same executable file is served**, by device and inode, so two versions never disagree about a flag.
- **The executor gains no authority.** It builds only four commands, none of which touches a local file, and their calls pass through the API's
  handler with the connection's credentials.
- `--timeout` and a terminal, which shows progress, keep the local path.

Two things went wrong. The in-process client's `httptrace` hook travelled in the context to the executor's own storage requests, and crashed it on the
first mount. And cobra keeps every flag completion in a global map, which would have grown with each forwarded commit; this one was found by reading.

**Why it was removed.** It saved 10 ms of 25 and would have met the targets for a warm mount and a save through the command line. But it needed its own
HTTP client and string functions instead of the standard library's, and a second call path with detection and a fallback. It sent a commit from
an `init` function, depended on the order of package initialization, and ran the command-line parser in the root daemon. A supervisor that cares
about 10 ms can use the Go or Python client, which starts no process and is faster than either.

## Options not taken

- **A separate, thin client executable** would reach the second row of the first table, which is slower than forwarding. It gives up the single file that is
  every role, and `go run ./cmd/snapws demo`.
- **Forwarding every command.** The others read or write local files, or are not part of a run.
