# A manifest digest that a run cannot forge

## The problem

The digest was the sum of the entries' BLAKE3 hashes modulo 2^256. A run chooses its entries and can compute their hashes, so finding two
manifests with one sum is a generalized birthday problem, far cheaper than a collision of the hash. That was known from the construction;
no collision was computed. The digest did three jobs:

| job | what a collision would do |
| --- | --- |
| naming the EROFS layers that mounts share | a mount shows another generation's files |
| admitting a manifest from a peer or from the cache | the same |
| `manifest` in `log` | two different generations look equal |

## Options

| option | verdict |
| --- | --- |
| A hash of the sorted entries | Each commit costs O(entries) in apply, against I4. Not built. |
| A Merkle tree | O(log n) for each change, but it needs stored nodes for every workspace. Not built. |
| A wide sum without a key (LtHash) | 2 KiB for each term and each workspace record, rewritten by every commit. Not built. |
| A sum of keyed hashes, with a key for each workspace | A fork must inherit it, and equal trees of unrelated workspaces get different digests, unlike before. Not built. |
| **A sum of keyed hashes, with one key for the cluster** | Chosen. Executors may read every workspace anyway, so separate keys would protect nothing. |

A term is BLAKE3 of the key and the entry's old hash, so an entry is serialized and hashed once. The sum is linear, and would leak terms, so only
a hash of it is published. The key arrives with the result of `OpenMount`, and no call on the executor's socket returns it.

Layers do not use that key. A tree exists before its key is known (from the cache's log, or before the version gate opens), and its identity must not
change when the key arrives, or its layers would be rebuilt. `Tree.Digest` is therefore a third sum, under a random key of the process.

## Workspaces of the last release

Their sums must be computed once, over every row. Doing that in apply takes many entries and must be ordered against commits. Instead every commit updates the
keyed sum from the moment that the key exists, so the sum lacks a constant. The leader computes it from a snapshot, checks the plain sum in the same pass, and proposes one entry.
The exception is a large commit whose first batches came before the key: the leader waits until that stage has ended.

Only the head and later generations get a keyed digest. For an older generation an executor takes the manifest from storage, never from a peer. `log` keeps showing the digest that it showed.

## Cost

`go test ./internal/format/manifest -run '^$' -bench Digests`, 80,000 entries, three runs each, on a shared 32-core VM at a load average of about 50:

| step | before | after |
| --- | --- | --- |
| building the tree from pages, one core | 41 to 42 ms | 71 to 78 ms |
| the same with `-cpu 32` | 42 to 44 ms | 62 to 65 ms |
| adding the key to a manifest from the cache's log, once for each load, `-cpu 32` | | 19 to 21 ms |

Pages are now hashed in parts of 1,024 entries in parallel, which that load mostly hid. A warm mount hashes only its difference.
AES in place of the two keyed BLAKE3 calls would probably remove most of the added processor time; it was not tried.
