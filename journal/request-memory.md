# The memory that one request can take

## Problem

The size of a request was bounded, and the cost of decoding it was not. An empty list element is two bytes on the wire, and a slice header or a whole
message in memory, in a list that grows by copying. Error messages quoted a whole field, several times over.

Allocation by the node for one request, from `go_memstats_alloc_bytes_total`, single runs of `TestOversizedRequestsAllocateAtMostTenTimesTheirSize`:

| request, 16 MB unless stated | before | after |
| --- | --- | --- |
| executor: empty paths, binary; JSON | 997 MB; 1,060 MB | 35 MB; 35 MB |
| executor: one directory of NUL bytes | 2,873 MB | 35 MB |
| executor: a directory of 20,000 names (40 kB) | 437 MB | 1 MB |
| storage: empty changes, binary; JSON | 2,203 MB; 1,547 MB | 35 MB; 99 MB |
| storage: empty paths, plain; compressed with gzip | 1,045 MB; 995 MB | 51 MB; under 1 MB |
| tracker: empty holdings (8 MB) | 511 MB | 18 MB |

## Options

- Limits in each handler come too late, since the decoder has already allocated.
- A lower size limit does not fit storage, where one file of 128 GiB has 16 MiB of hashes, and it leaves the ratio as it is.
- Chosen: the codec scans a request of over 64 KiB without allocating, estimates its decoded size from the schema, and refuses it above a fixed budget.
  It covers fields that are added later. Compressed requests are refused, since no client sends one.

What remains is Connect's read buffer, which doubles as it grows: two to four times the request.

## One large file

A commit of one file near the size limit passes the scan, as it must, and enters the log. Four requests in a row with 16 MB of hashes allocated 180, 263, 168 and 171 MB.
A profile showed four copies in each flush and each compaction, because Pebble's buffers grow to its largest value.

| option | verdict |
| --- | --- |
| Stage one file's hashes in several requests | The last request would assemble them, with the same copies. Executors of the first release would still send one. |
| **Store a log entry above 2 MiB in parts of 128 KiB** | Chosen: 140, 137, 146 and 136 MB. Pebble reuses its buffers from part to part. |

Encoding the command directly into its entry saves one more copy: 120 to 131 MB in five runs.
These requests were refused after the log had them. An accepted commit also writes the hashes to one row of the state, whose flushes and compactions still copy it whole.
