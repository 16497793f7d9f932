# Reading, writing and watching without a mount

## The problem

To show one file, a back end had to mount the workspace: a log entry, the whole manifest, cache files that a purge must then erase, and a directory in which
a run's symbolic link leads to the host's files. To notice a commit, a run had to poll the log. The figures are in docs/without-a-mount.md.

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
