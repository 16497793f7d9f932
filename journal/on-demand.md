# Mounts on demand, through a device server

## The problem

At the user's size the p99 overhead was 19 s, nearly all of it a cold mount that waited for a whole workspace. `--lazy` did not wait, but it
served every lookup and read from a FUSE server inside the executor. A restart cut off its runs, 900 such mounts exhausted the executor's threads,
and a full read was up to three times slower than a complete mount.

## Options measured before building

Linux 7.3, 80,000 files and 2 GB, 4 cores of a loaded machine, medians of three in seconds. Cold rows simulate 3 ms and 371 MB/s, a floor of 6.1 s.
These figures come from throwaway programs, not from the product.

| | complete overlay | virtual file | virtual file, loop device | fanotify | the FUSE layer |
| --- | --- | --- | --- | --- | --- |
| cold mount and 100 scattered files | | 0.56 | 0.55 | 1.02 | |
| bytes fetched for them | | 1.7 MB | 1.7 MB | 103 MB | |
| cold ripgrep | | 7.0 | 8.9 | 6.3 | |
| first read of local bytes, 8 threads | 1.2 | 2.4 | 5.8 | 2.4 | 6.3 |
| second read | 0.52 | 0.45 | 0.53 | 0.49 | 0.67 |
| needs Linux | 5.16 | 6.12 | 6.1 | 7.0 | |

The virtual file keeps lookups and second reads in the kernel and works on every kernel, so it was built. Keeping its page cache gave wrong bytes on 6.16,
and filling that cache from the server could deadlock beyond `SIGKILL`. So it uses direct I/O only.

## No presence map on disk

The first design had a sparse cache file with a presence file beside it, mapped by both processes. That needs a new cache format, a rule for what to
believe after a power loss, and a defence against a damaged or truncated map, where one wrong bit serves zeros.

An incomplete segment is instead an unnamed file, as a bulk download's file already was. The executor passes its descriptor and its plan to the server,
and reports each write. After a restart the server passes them back. A reboot frees the file, so nothing is left to distrust, and a complete segment is
byte for byte the old format. The price is that a reboot repeats the unfinished part of a download.

## Which mount a failed read belongs to

The server sees a segment, not a mount, because mounts share layers. Considered:

- By workspace: a run that had been complete for hours would be refused for another run's timeout.
- A counter or log offset in each mount's record: every repeated failure needs its own fsync, since a new mount may have read the counter meanwhile.
- **One empty file for each failed segment or lost server.** A mount's record lists the IDs that it reads through, and a failed segment is retired from new mounts,
  so one record is enough forever.

A commit first makes a round trip to the server, because a server that died a moment ago has failed reads that the executor has not noticed yet.

If the server is killed while the executor is down, and the machine then reboots, only the time of its end tells that from a plain reboot. A second process as a witness dies
with the same container or unit. A heartbeat needs an fsync every second, and leaves a gap. So the kernel records it: the server owns a robust futex in a mapped file, which
the kernel writes when the process ends, and that write sets the file's modification time. A mount with a later change cannot commit. One without has nothing that depends on a failed read.

## A deadlock found on paper

The kernel destroys a mount in the thread that closes it last, and waits there for outstanding readahead. If that is a thread of the executor, and the
executor is then stopped, the process cannot exit, while only its successor can fetch the content. So an ending mount's descriptor goes to the server, which closes
it once the reads that were waiting have ended. `TestKilledReaderBlocksNeitherUnmountNorRestart` has the schedule.
That left two windows, so the server now [holds each layer from its creation](bugs/killed-executor-waits-for-its-readahead.md).

## Details

[The manual](../docs/on-demand.md) has the rules. These hold too:

- An executor that has no manifest of the workspace reads it from up to 16 storage nodes at once, in one round trip and about 47 bytes for each entry.
  Each node scans its part once for all executors that ask for that generation, and keeps 64 MB of parts. `snapws_storage_manifest_part_scans_total` counts the scans.
  Another node is asked for a part that has not begun to arrive after 60 ms.
- The kernel reads the device server through loop devices, if the machine has those. Each switches to its segment's own file when that is complete, and then bypasses the server.
  Without [redirects](chunk-redirects.md), a scan reads up to 2 MiB ahead, across files, so a read can also wait for the content of its neighbours.
  A new mount therefore first fetches those neighbours that no mount on its executor has in its generation, since storage may collect them.

## Small differences are fetched at once

Under 4 MiB, a mount downloads what it lacks and is complete. Checking that a source is reachable (P5) takes the same round trips, and a plan for every small commit
would give an image hundreds of devices.
