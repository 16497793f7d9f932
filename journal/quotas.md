# Quotas and the workspace listing

## Problem

`--max-bytes` bounds one generation of one workspace. Under `--max-bytes 1000` a run stored 60 MB of checkpoints while `usage` showed 74 bytes, and history and forks had no bound at all.
`list` held every workspace three times (pages, results, JSON): 756 MB for 1,000,000.

## Where the usage is counted

| option | verdict |
| --- | --- |
| The leader scans the workspaces under each quota every few seconds, and proposes the sums. | Not built. A scan of 2,000,000 records does not fit in 30 s beside the load, a new leader starts with nothing, and concurrent calls all pass in the lag. |
| A counter for each quota, updated by apply. | Not built. A new quota needs a resumable scan, during which each write must know whether the cursor has passed it. |
| A counter for every prefix that ends in `/`, with or without a quota. | Chosen. `quota set` is one write and is exact at once. A commit writes one more cached record for each slash in its name, and a name without a slash writes none. |

The counters change in `saveWorkspace`, by the difference between the stored record and the new one. Taking the old value from the caller's copy would be cheaper by one decode,
but several operations hold two copies of one record. A seeded test compares the counters with the packs and inline chunks after each of 1,600 random operations, across the upgrade.
Records that predate version 4 are counted at their first write, or by the migration that also records ancestry.

A checkpoint has no name, so its bytes are summed under its workspace's ID. They then follow `undelete --as` to another prefix in one step.

## What counts

Deleted workspaces count until they are purged. Otherwise a token that may only write could store without bound, through forks with a TTL of one second.

Refusing every call that would end above the limit was the first design. A tenant 1 KB below its limit could then save nothing but would see room, and a run's work would be refused for a size that it cannot compute.
Accepting every call that starts below the limit lets one call add 128 GiB. So the call that reaches the limit passes if it ends within 256 MiB of it.

A refused `create` was recorded under its request ID, so the same command still failed after the quota was raised. Since version 4 `limit_exceeded` is not final for a key.

## Metadata

Link targets, paths and messages were free, and they are in the state of every storage node.

| option | verdict |
| --- | --- |
| Charge each generation for the rows that it writes, until it expires. | Not built. The rows of the head and of a tag outlive the generation that wrote them. |
| Keep a sum over the head's entries. | Not built. History stays free, and deleting an entry of an earlier version makes the sum negative. |
| Mark each counted row, and read it before collection deletes it. | Chosen. It costs three bytes a row, and one point read for each pruned row. |

Summaries and the change lists of staged commits are not counted. Each is at most as large as a counted row.
A rename stores no chunk, and must work at the limit. It adds rows, so such commits now pass only up to 256 MiB above the limit.

## The listing

Storage already sent pages. The clients now hold one, and the command prints as it reads. Labels are in their own table, because each recorded result copies the workspace's record.
A page ends after 5,000 scanned names and carries its own cursor, so a label that matches nothing costs bounded work in each call.

## Cost

Three alternating runs on a 32-core VM that other tests kept at a load average of 200 to 300, so only large ratios mean anything.

| | release 53cc2b5 | now |
| --- | --- | --- |
| `put` of 1 KB under a prefix | 45, 80, 54 ms | 44, 101, 48 ms |
| `list --json` of 30,000 | 0.54, 0.40, 0.49 s; 47 to 49 MiB | 1.37, 1.08, 1.65 s; 67 MiB |
| `list --json` of 1,000,000 | 756 MB, in an earlier measurement | 89 and 112 s in two runs; 69 MiB |

The listing is about three times slower: each workspace takes three point reads in place of one, for its labels and its newest generation, and its JSON has three more fields.
The memory does not depend on the count. `snapws version` of the same binary already had 57 MiB resident, against 28 MiB for the release's, which [came from the page cache](command-startup.md#a-later-round).
A page's point reads now run on eight goroutines. On an idle 32-core machine, `BenchmarkList` of 30,000 then took 0.57, 0.49 and 0.52 s, against the release's 0.34, 0.33 and 0.36.
The reads are mostly blocks that are not cached, because IDs are random. Copying each head's time into the table of names would remove them, at the cost of a write in every commit.
The command and storage then still took turns. With the next page read while the command prints, `list --json` of 30,000 takes 0.40 to 0.44 s, against 0.56 to 0.66 s before and the release's 0.36 to 0.45 s (nine alternating runs each, idle machine).
A first measurement gave 84 MiB, because the `ru_maxrss` of a child includes its parent's memory before the `exec`. A commit reads one more cached record, 9 in place of 8.

## Details

[The manual](../docs/tenants.md) has the rules. These hold too:

- A commit that adds nothing is accepted at any usage if it reduces the number of entries, and adds at most 4 KiB of metadata beyond what its deletions need.
- `list` reads pages of 1,000 and `usage` of 3,000, each current when it is read. `created_time` is absent if generation 1 was collected before format version 4.
- A fork that copied its source, as every fork did before format version 2, counts the packs that it shares.
