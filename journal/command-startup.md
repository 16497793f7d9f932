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

## Removing the causes

Later, on an otherwise idle 8-core VM whose host was busy. Each variant ran `snapws version` 200 times in rotation with the others. These are static builds.
Rows of different series are not comparable: the same executable moved by up to 2 ms between them.

| series 1 | median ms | minimum ms | page faults |
| --- | --- | --- | --- |
| empty Go program | 3.05 | 2.24 | 202 |
| c0bf5ff | 15.08 | 11.15 | 1,271 |
| **the AWS SDK in place of minio-go** | 12.88 | 9.32 | 1,177 |
| **and ttlcache in place of otter**, which links `encoding/gob` | 12.72 | 8.88 | 1,166 |
| that, with memory profiling off from an early `init` | 12.59 | 8.46 | 1,159 |
| with 1 MB or 2 MB of the heap prefaulted | 12.81, 12.97 | 9.39, 8.74 | 1,244, 1,305 |
| with the heap on huge pages | 12.89 | 8.57 | 876 |
| with the data, or the code, prefaulted | 13.28, 14.67 | 9.73, 10.11 | 1,348, 1,360 |
| with `GOMAXPROCS` 1 from an early `init` | 12.25 | 8.16 | 1,082 |
| built with cgo, as plain `go build` does where a C compiler exists | 14.33 | 10.30 | 1,216 |

| series 2 | median ms | minimum ms |
| --- | --- | --- |
| before | 13.16 | 10.59 |
| both replacements | 12.49 | 10.34 |
| **and signal handlers installed while the commands are built**, and no descriptor built during initialization | 12.03 | 9.62 |

So the replacements gained 0.7 to 2.4 ms, and the rest 0.5 ms. minio-go compiled regular expressions (0.7 ms) and read the machine ID (0.2 ms).
The SDK's S3 client initializes in 0.45 ms, and is linked without its `config` package, so it never asks a metadata service for keys. It does not
discover a bucket's region, which `objectstore` now does with one `HeadBucket`. It was tested against SeaweedFS and mock servers, not against Amazon.
`simples3` has no initialization, but takes no context.

I expected page faults to be the lever again, and was wrong again: removing a quarter of them gained nothing. Of 1,150 faults, 620 are in the heap, 270 in the
executable's read-only pages and 160 in the runtime's own mappings. Collapsing the executable's page cache into huge pages (`MADV_COLLAPSE`, which the executor could do for
every later command) removed 225 and gained 0.9 ms of 12.4, but did not show in a save (23.6 against 23.1 ms). Profile-guided optimization changed nothing (12.75 against 12.81).
The linker already drops unused methods.

**What is left cannot be replaced.** Pebble imports Prometheus's client, so a lighter metrics library would remove nothing. It also imports Sentry and gogo/protobuf through
`cockroachdb/errors`, and two cgo packages, so a plain build links libc. That costs 1 to 1.6 ms; `CGO_ENABLED=0` avoids it, and the packages are built so.

| initialization, from one `GODEBUG=inittrace=1` run | ms |
| --- | --- |
| Prometheus's default registry, which hands the locked main thread to goroutines and back, and procfs | 1.55 |
| the rest of Pebble and its dependencies | about 1 |
| go-fuse | 0.67 |
| our protobuf descriptors | 0.5 |
| `cpuid`, for Reed-Solomon: the instruction traps to the hypervisor | 0.52 |

A save of SMALL, traced across the processes (medians of 15, on an executor's first commit):

| until | ms |
| --- | --- |
| `main` begins | 11.2 |
| the executor has the request | 14.3 |
| seven paths are captured | 15.5 |
| their chunks are compressed | 16.9 |
| the pending commit is durable | 18.3 |
| a majority has the entry | 21.1 |
| the executor has the result | 22.4 |
| the process has exited | 23.7 |

Compression was slow because a shared zstd encoder rotates through one state for each core, so every file met a cold one. A `sync.Pool` returns the warmest:
26.4 to 24.9 ms in one series of 25 alternating saves, whose quartiles overlap.

`BenchmarkSteps` on 05a08eb, alternating with c0bf5ff, gave a save of 26.8, 24.0 and 25.4 ms against 25.0, 27.8 and 23.8, so **no gain is shown there**; the static build took 22.6, 22.6 and 21.5.
In rotation, `version` took 16.4 ms against 19.4 (static: 14.6 against 17.6; empty program: 3.7).

**The target, a tenth of Subversion's save, stays missed.** It allows 14 to 18 ms here. The start alone takes 11 to 12 ms, and the commit cannot take less than the 4 ms of a one-file commit
plus its files. Only a client without the servers' packages, or forwarding, would come close.

## A later round

`snapws version` seemed to have grown from 28 to 57 MiB resident. It had not: the resident size counts the executable's pages that the kernel maps around each fault, and that depends on
how the file got into the page cache. The linker's output had 59 MiB, a `cp` of it 33, and a `cp` of release 53cc2b5 35.

Initialization is 4.2 ms in 366 packages, of which the largest takes 0.4. Two things were ours: regular expressions that were compiled at the start, and building all commands to run one. Each was about 5% of the profile.
The expressions are now compiled at their first use, and only the groups of commands up to the named one are built. That pays for the tracing libraries and no more:
300 starts of `version` took 4.4, 4.0 and 4.0 s, against the release's 4.3, 4.1 and 4.3, which is **no gain shown**. `version` is last, so it still builds every command; `mounts --help` took 5.2, 4.2 and 4.0 s against 4.3, 4.0 and 4.8, which shows none either.

An isolated `run` starts the executable a second time, as the helper that builds its namespace. Starting that helper beside the mount would hide its 12 ms.
But its copy of the mount table would keep other runs' mounts in use for as long as this mount takes, so it was not built.

## Options not taken

- **A separate, thin client executable** would reach the second row of the first table, which is slower than forwarding. It gives up the single file that is
  every role, and `go run ./cmd/snapws demo`.
- **Forwarding every command.** The others read or write local files, or are not part of a run.
