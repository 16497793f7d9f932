# Very large inputs

No cost may grow faster than its job. With 800,000 files the first version (c0bf5ff) took 73 to 81 s and 4.9 to 5.3 GB to commit a renamed
top directory, and the stated limits had never been run. `BenchmarkShapes`, `BenchmarkLimits` and `BenchmarkNeighbor` in `test/peers` now cover
these inputs. All figures are from 8-core VMs on shared hosts that ran five storage nodes and the executors together, so each row is applied five times on the same cores.

## Costs that exceeded their job

| what | cause | change | before | after |
| --- | --- | --- | --- | --- |
| any capture after renaming 800,000 files | Each capture resolved the upper directory against the base, and compared two trees that shared no nodes. | A capture edits the previous one's tree, and the saved tree derives from it (b18dfad). | 7 s for an unmount | 32 ms for a commit; 3.3 s for an unmount |
| `commit --to-fork` of a 3 GB file | It uploaded every byte. | It asks storage which packs hold the base's chunks, and references those (eb7230c). | 4.2 s | 0.1 s |
| `gc` of 128 GiB that compress well | A pack counted as small by its stored size. A pass writes slices of 128 MB, which above 16:1 gave small packs again, for ever. | A pack with 32 MB of content is not small (2933ae5). | 179 s | 0.7 s |
| refusing an import past 128 GiB | The size was checked while hashing, so up to 128 GiB were read first. | After 4 GiB the pass only examines sizes, and is repeated if they fit (09f031a). | not timed; that import takes 98 s | 0.3 s |
| `create` 1,000 levels deep | Each change hashed the path of every ancestor. | Summaries link to their parents (2c9ede3, with 8ef5226). | 1.9 s | 0.7 to 0.9 s |

Sharing packs needed no new command. A delta may already name a pack of the catalog, and apply refuses one that collection dropped as an expired upload,
after which the executor uploads everything. The price: a fork no longer gets its own copy of a pack that storage has lost.

## Constant factors, with 800,000 files

Single runs through the command line, in seconds, on one VM and its twin. The columns add up from left to right, and other work landed between them.

| | first version | rows in order, streamed delta | steps before seeks, paged `verify`, parallel `export` |
| --- | --- | --- | --- |
| `create` | 33 | 21 | 18 |
| `commit` of the rename | 73 | 46 | 47 |
| the executor during it, GB | 4.9 | 1.6 | 1.6 |
| `restore` | 60 | 40 | 39 |
| `fork` | 17 | 13 | 11 |
| `export` | 19 | 17 | 9.8 |
| `verify` | 50 | 45 | 17 |

- **Rows in order** (2c9ede3). Rows went through a map, so both of Pebble's skip lists got them in random order, and every lookup was a seek.
  Alone, in `BenchmarkLargeApply` on a busy machine: a renamed row 16.9 to 12.6 µs, a forked one 6.1 to 5.7 µs, and half to two thirds of the allocations. We had expected half the time;
  the remaining profile is flat, with protobuf decoding first at a quarter. A step can skip any number of deleted keys, so only a reader with 64 lookups behind it tries steps.
- **Streamed delta** (8ef5226). The executor held a change five times. It now keeps 24 bytes that point into the two trees, plans parts of 16,384 changes while earlier
  ones are staged, and stores the pending commit's saved paths in pages. Keeping the pages as the saved record would have spared rewriting them as rows (about 5 s),
  but a mount that commits often would then grow without bound.
- **Steps before seeks** (cc8259b). A difference across a rename made one seek per path, to reach its older version.
- **Export** (eb7230c). PAX headers cost 6 µs each, so four windows are built at once. That did not help the 3 GB file at first (11 to 9.2 s): the limit was the
  64 KiB pipe, which took 2.6 s for 1.1 GB against 1.0 s into `/dev/null`. With a 1 MiB pipe the file took 4.8 s (6782b9b).
- **Memory of a storage node.** `verify` reached 2.2 GB, about half of it garbage, because Pebble's caches count as Go heap. `GOGC=50` and a smaller block cache together give 1.4 GB.
  A soft memory limit was rejected: once live data exceeds it, the collector takes CPU from commits.

Alternately, with 80,000 files in one directory, three seeds, c0bf5ff against 6782b9b, in seconds:

| | before | after |
| --- | --- | --- |
| `create` | 1.8, 1.6, 2.2 | 1.5, 1.7, 1.8 |
| `commit` of the rename | 3.8, 4.0, 5.4 | 2.7, 3.6, 3.2 |
| `restore` | 3.0, 3.6, 4.0 | 2.5, 3.3, 2.8 |
| `fork` | 1.0, 1.2, 1.5 | 0.65, 0.96, 0.83 |
| `export` | 1.3, 1.3, 1.7 | 0.66, 1.0, 0.89 |
| `verify` | 2.4, 2.1, 2.9 | 0.96, 1.5, 1.4 |
| `gc`, which got no change for this case | 0.78, 0.71, 0.95 | 0.80, 1.0, 1.2 |
| another workspace's commits during a rename and a restore: p99 in ms (idle) | 23 (3.9), 26 (6.1), 28 (5.3) | 14 (4.1), 19 (7.2), 18 (6.4) |

## The limits

Every step passed at 2,000,000 entries and at 128 GiB when it first ran to its end; [the last section](#at-the-limits) has the figures. The runs exposed the repeated
copying in `gc`, and reading the code for them the slow refusal. The disks had 24 GB, so the 128 GiB are sparse files.

## Apply is unchanged

The model test (300 seeds), the scripts and the collection tests ran with the first version's state machine beside the new one, and with steps tried from the first lookup.
Every result and every record was equal. A cluster that the first version had written was also killed and started with the new build, which replayed the log to the same digests.

## What is left

- **A rename costs 20 to 30 µs a row**, and each file is two rows. Of 46 s, 16 stage the batches, 17 publish them, and the executor works alone for 13. Publishing saturates the eight cores.
  Staging waits for each batch, about 10 ms; two in flight might halve that, but the first version's apply aborts a stage whose batches arrive out of order.
  Several publishing steps in flight would lengthen the wait of every other workspace, which is now one batch.
- **A commit examines every file that the mount has written**, twice, because only `stat` shows a change. Neither fanotify nor inotify reports writes through a mapping, so we did not try them.
  `rebase` starts a new upper directory.
- **A one-file commit in a fresh overlay mount** of an 80,000-file directory, once 147 ms, was not reproduced: it takes as long as in a small one.
- `diff --json` of 1.7 million paths takes 21 s, against 6 s through the Go client. Encoding explains 4 s of the difference; the rest was not traced.
- An executor needs about 1.3 kB a file to import a tree, and 1.4 to 1.8 kB to rename one.

## At the limits

`go test -tags integration ./test/peers -run '^$' -bench Limits -benchtime 1x -timeout 1h` runs these workspaces, each exactly at a limit, and checks their content.
Single runs through the Go client, on the overlay backend, on one 8-core machine with five storage nodes:

| | 2,000,000 entries, half of them empty files | one sparse file of 128 GiB, with 512 MiB of distinct chunks | 128 GiB of distinct chunks, nearly all zeros |
| --- | --- | --- | --- |
| `create` | 52 s | 127 s | 98 s |
| refusal of a `create` with one more entry or byte | 7.1 s | 7 ms | 0.3 s |
| cold `mount` | 16 s | 0.8 s | `no_space` in 0.6 s, with a cache of 64 GB |
| one-file `commit` | 6 ms | 12 ms | |
| refusal of a `commit` past the limit, alone or after another one | 3 ms, 6 ms | 3 ms, 9 ms | |
| `commit` of the renamed top directory | 86 s | 1.3 s | |
| `gc`; `verify` | 8.9 s; 20 s | 0.6 s; 0.7 s | 0.7 s; 36 s |
| `export` | | | 194 s |
| peak memory of an executor; of a storage node | 2.7 GB; 1.6 GB | 0.3 GB; 0.5 GB | 0.3 GB; 0.3 GB |

Not run: 128 GiB of incompressible data, a mount that fills a cache of that size, and the copy backend at either limit.
