# The pack format and bulk transfer

An import writes a whole workspace to f + 1 nodes, and a cold mount reads one back: up to 3 GB in 80,000
files. The work is compression, hashing, TLS and copying, so the aim was to add nothing to those.

Unless marked, figures are from a 32-core AMD EPYC VM over loopback. Other jobs shared it, at load
averages from 4 to 260, so byte counts and processor time are more reliable than elapsed time.

## Building blocks

From throwaway experiments on 8 cores of the same kind of VM, in MB/s per core or stream:

| | | choice |
| --- | --- | --- |
| hash of 4 KB / 1 MB | SHA-256 1,126 / 1,173; `zeebo/blake3` 1,271 / 3,130; `lukechampine.com/blake3` 1,574 / 4,453 | BLAKE3 |
| zstd fastest, source text | ratio 3.8 per file, 5.0 in 1 MB frames; encode 188, decode 570 | zstd: a cold mount is limited by the link, and disk is paid f + 1 times |
| s2, source text | ratio 2.7 per file, 3.5 in 1 MB frames; encode 280-450, decode 800-980 | |
| `net/http` with TLS, 1 / 4 streams | HTTP/1.1 621 / 2,552; HTTP/2 229 / 270, tuned 470 / 496 | parallel HTTP/1.1 |

## Frame size

Small files compress badly alone, but a reader of one chunk pays for its whole frame. On the 7,781 chunks
(90 MB) of the `.go` files of Go 1.26, in path order:

| frame | ratio | mean bytes read for one chunk |
| --- | --- | --- |
| one chunk | 3.76 | 3 KB |
| 64 KiB | 4.26 | 17 KB |
| **256 KiB** | 4.66 | 49 KB |
| 1 MiB | 4.95 | 203 KB |

256 KiB has three quarters of the gain of 1 MiB at a quarter of the read cost. It is also the chunk size, so
one buffer size and one decoder limit serve packs, inline chunks and peers. The index takes 40 bytes
per chunk, 1.6% of that pack data.

## Decisions made on paper

- **The index is the tail of the pack's bytes.** A copy in every shard would cost 9 x 1.6% on nine nodes and
  far more for tiny files. As part of the byte string it is erasure coded, and read by the ordinary range read.
- **Packs are cut by compressed size**, at 24 to 32 MiB. Cutting by input size is simpler, but very compressible
  data would give tiny packs that compaction tries to merge forever.
- **Holders check CRC-32C, not BLAKE3.** The uploader verifies each chunk's hash as it compresses it and computes
  a CRC per 64 KiB block. Holders verify and store those CRCs, and check them on every read. Decompressing and
  hashing on three holders would have doubled the codec work of an import, and cannot check a parity shard.
  Readers, repair and re-encoding verify BLAKE3 again.
- **Memory is reserved per pack, all at once.** Separate budgets for frames and packs can deadlock: one call holds
  frames and waits for a pack, another the reverse. Reserving per call makes a small commit wait for whole imports.

## Throughput

`GOMAXPROCS=8 go test ./internal/packclient -run xxx -bench Transfer -benchtime 4x` moves 512 MB (half text,
median file 4 KB) between a client and five nodes in one process, with real TLS and fsync. One run, at load 6:

| | MB/s | processor seconds per GB, all parties |
| --- | --- | --- |
| upload, three replicas | 520 | 14.9 |
| read, replicated | 2,539 | 3.0 |
| read, erasure coded | 2,413 | 3.2 |
| read, erasure coded, one node dead | 2,064 | 3.6 |

Both directions keep 7.5 of the 8 cores busy. In the upload's profile the kernel has 40% (sockets 18%, file
writes 10%), zstd about 22%, AES-GCM 10%, copying 6%, CRC 6% and BLAKE3 3%. Only the copying and the CRC are this
package's own, so at most about 12% is left to gain without another codec or kernel TLS.

### Batching TLS records: no gain

`crypto/tls` makes one system call per 16 KiB record, and the profile showed wakeups under those calls. A connection
wrapper sent 15 records per call, and a second variant also read ahead 256 KiB. Processor seconds per GB, three
alternating runs each:

| | upload | read |
| --- | --- | --- |
| plain | 13.0, 13.1, 13.6 | 3.2, 3.3, 3.4 |
| batched writes | 13.0, 13.3, 13.5 | 3.0, 3.1, 3.2 |
| batched writes and reads | 13.2, 13.5, 13.6 | 3.0, 3.3, 3.5 |

Uploads gain nothing and reads at most 6%, presumably because the extra copy costs what the calls save. That did not
justify a layer under every connection, and the wrapper was dropped.

## Memory

Uploads hold at most 224 MiB, yet the executor peaked at 514, 760 and 764 MB while importing one incompressible 3 GiB
file. The pack buffers came from a `sync.Pool`, which keeps one private object per processor that no other
can take: up to 32 buffers of 32 MiB. A list of weak pointers reuses them between collections and keeps none when
idle. The peak became 301, 308 and 318 MB, and the import was no slower (9.7 to 10.4 s against 11.0 to 12.0 s).
A cold mount of that file peaked at 223 MB, and a storage node at 550 MB while it re-encoded and verified it.

## Hedging

**Uploads** compare the replicas of one pack. When one has finished in time T, a spare node starts if the next
takes T + 20 ms longer. At most f of the first f + 1 nodes fail, so there always is a first, and no constant has
to fit the link. On links capped at 200 Mbit/s and 1 Gbit/s, no upload stored a fourth copy.

**Reads** first hedged after 20 ms plus four times the mean latency, at most two at a time, and waited up to five times
as long while bytes arrived. The guess was that two of 24 streams bound the waste at 8%. It was wrong in two ways: the
mean is too low exactly when a burst starts, and a hedge of a coded shard reads k ranges. A new client reading
34 MB through `tc tbf` (two readings for the first rule, and ten or four for the second):

| bytes fetched / pack bytes | 200 Mbit/s | 1 Gbit/s |
| --- | --- | --- |
| first rule, replicated | 1.08 to 1.12 | 1.00 to 1.01 |
| first rule, coded | 1.11 to 1.21 | 1.06 to 1.15 |
| final rule, replicated | 1.00 | 1.00 |
| final rule, coded | 1.00, once 1.08 | 1.00 |

A slow node that is sending cannot be told from a saturated link, so the final rule separates the cases. A node that
has sent nothing on any connection is hedged at once, which rarely wastes bytes. A node that is sending is hedged from
a budget of 1/32 of the bytes received. At 200 Mbit/s the read then takes 1.38 to 1.58 s, where the link allows 1.36 s.
With one silent node a replicated read takes 1.67 to 1.91 s.

A node that loses to a hedge is tried last for 2 s, doubling to 16 s. With 0.5 s the same read took up to 2.5 s, probably because
the period ended during the transfer and new spans went to the silent node again.

## Details

[The manual](../docs/redundancy.md) has the rules. These hold too:

- A commit of 160 KiB or more for each node is striped: it is cut into a pack for each node, and all nodes get equal shares, even if a zone then lacks a replica of some packs.
- Shards of 4 MiB or more bypass the page cache, so a node sends them no faster than its disk reads.
- An overloaded node answers `busy` within 250 ms, and the executor retries.
  Large uploads, small uploads and reads have separate limits, so imports and cold mounts do not delay a commit.
  A pack above 4 MiB instead waits in a node's queue for 1 s at a time, before any of it is sent, and retries busy nodes for 5 minutes while it keeps the replicas that it has.
- Compaction and re-encoding may use the space that a node keeps free for the log, down to 0.5% of the disk or 64 MiB, for one pack at a time, if the result is no larger than what it replaces.
  Compaction leaves packs that forks share until there is room.
- A pack is collected or re-encoded: Its files are deleted at the next sweep: within a minute, or a minute for each 120,000 packs of a larger catalog.
- A node has a shard that the catalog lists for another: It deletes the file once the listed holders have reread theirs.

## Old memberships

An executor learns of membership changes by polling. In between it would upload too few replicas, and not know the holders
of a re-encoded pack. Refreshing after the failure would cost a whole upload, so the responses to uploads and resolves
carry the node's membership, about 50 bytes a member.

That was not enough at first. In a test that resizes the cluster under load, an executor knew three nodes of which two had been removed. Both refused
the connection at once, so the upload saw that it could not get two replicas and cancelled the third attempt, whose response would have named the
new nodes. Commits failed for 20 s. An upload now lets its running attempts finish.
