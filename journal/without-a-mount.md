# Reading, writing and watching without a mount

## The problem

To show one file, a back end had to mount the workspace: a log entry, the whole manifest, cache files that a purge must then erase, and a directory in which
a run's symbolic link leads to the host's files. To notice a commit, a run had to poll the log.

## cat and ls

One linearizable read returns the path's row, and the pack client reads its chunks as for an export. A range of up to 2 MiB takes no pin, which would be a log entry, as costly as
the commit that it is compared with. If its generation is collected in between, nothing has been sent yet, and the read starts again with a pin.

The target was twice a one-file commit. The median is 1.4 to 1.5 times, and **the first cat in a zone misses it**, at 6 to 10 times. With 80,000 files in 41 packs, on a loaded machine:

| cat | row | finding the chunk | all of the chunk's read |
| --- | --- | --- | --- |
| first in its zone | 3 ms | 28 ms | 32 ms |
| first of its executor | 3 ms | 2 ms | 6 to 9 ms |
| later ones | 2 to 3 ms | 2 ms | 4 ms |

No row says which pack has a chunk, so the zone's resolving node loads indexes until one has it, in groups of 2, 4, 8 and 16. The guess was that those rounds add up.
Loading all 41 at once took 26 and 32 ms, no less: each load then took 7 to 28 ms, probably for a TLS handshake of its own. It was dropped.
A range of paths in each pack's record would need one load, and is a change of the replicated format.

## put

Building the delta directly would be a few lines, and a second copy of the rules for atomic groups, lock files, Git's index and build outputs. So a put is a commit whose capture
is the base's tree plus one spooled file, and whose commit state is never stored. The price is the manifest, once for each executor and workspace.

A put of the base's own content has no delta, and a mount would report it as unchanged even if the head has other content. A user who saves a file takes success to mean that it has
those bytes, so that case reads the head, and conflicts.

An early response to a streamed request, such as a replayed result, was lost each time: net/http closed the connection when its next write failed. The executor now reads
the whole request first. A request without its final message changes nothing, so a client that dies midway cannot commit a prefix.

## watch

A follower learns that an entry is committed only with the next one, so polls go to the leader, whose commit wakes those of that workspace. A poll that finds nothing passes a read
barrier before it waits, which covers the commits of an earlier leader. A long poll reuses the client's failover and its shared connection, where a stream would need its own of each.

Watchers at the same generation share a poll through singleflight. One that is behind makes its own, which returns at once, and then joins the others. A ring of recent events would
save those, but is a cache that a purge must reach. With 150 watchers there was exactly one poll for each commit.

The head's predecessor is often collected, and with it the rows that tell `added` from `modified`. So each row of a commit records how it differs from the one that it replaces, in at most two bytes.

## Patches

rogpeppe/go-internal's diff was already a dependency, takes O(n log n), and handles a missing final newline. Real Git found one mistake: without an index line it reads
past `Binary files differ`, and joins that header with the next file's.

## Checking

The history checker judges a put as the commit of a mount of its base. Each of five patched binaries fails it: a read without a barrier, an ls that lists tombstones,
a cat of the newest content under an older number, a put that ignores its base, and a watch that drops one generation in twenty.

## Measurements

Ranges over six runs of `go test -tags integration ./test/nomount -run '^$' -bench . -benchtime 100x -large`, through the Go client, with five storage nodes on one 32-core AMD EPYC VM.
The file calls use a workspace of 2 GB in 80,000 files, and each `cat` reads another file of up to 16 KiB on an executor that has nothing of it.

| call | median | p99 |
| --- | --- | --- |
| commit of one file on a warm mount, for comparison | 3.4 to 4.3 ms | 7 to 10 ms |
| `cat`, which fetches 166 KB on average | 5.2 to 5.9 ms | 27 to 37 ms |
| `put`, with the manifest cached | 7.2 to 8.9 ms | 15 to 23 ms |
| from a commit's result to its event on another executor, 1 watcher | 0 ms | 0.5 to 2.2 ms |
| the same, 150 watchers | 1.0 to 1.1 ms | 3.5 to 7.2 ms |

The p99 of `cat` is the first one in a zone, for which a storage node loads the workspace's pack indexes. The watchers of one executor share one request
to storage for each commit. A commit costs that executor 2 ms of processor time with 1 watcher, and 5 ms with 150.

## Details

[The manual](../docs/without-a-mount.md) has the rules. These hold too:

- `git apply` refuses every path in a `.git` directory, so the lines before the first `diff --git` only name those changes.
  The same holds for the other names that Git reserves: NTFS aliases of `.git` such as `git~1` and `.git.`, and a symbolic link named `.gitmodules`.
- In a tar archive, the later of two members of one name stands, and a missing directory gets mode 0755.
  A sparse file of over 4,194,304 extents, or an extended header above 1 MiB, is `limit_exceeded`.
