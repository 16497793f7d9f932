# Manifests as versioned rows

A commit must cost the same in a workspace of 800 files and one of 80,000, with a base 1 or 100,000
generations old, and the state must hold seven days of a million commits each.

## Rows or Merkle trees

| | a Merkle tree per generation | versioned rows |
| --- | --- | --- |
| a five-path commit writes | about 52 KB of new nodes | five rows and their ancestors' summaries |
| seven days at the target rate, on every node | about 3.5 TB | about 90 GB |
| "did this path change after my base?" | compares content, so it misses a revert | the newest row's generation |
| one directory of 80,000 files | needs a second, chunked tree | is no special case |
| fork | one pointer | copies the rows |
| integrity | the root hash | a sum of entry hashes, updated in O(changes) |

The sizes are estimates from before any code existed; we did not build the tree. We chose rows, and pay
with forks that cost O(files).

A row's key is `(workspace, path, ^generation)`, so one seek finds a path's version in any generation. A scan
steps up to three times and then seeks, so a file with 20,000 versions adds at most 8 reads to a full read of 2,000 files.
A catch-up reads the generations' lists of changed paths, unless they add up to over a quarter of the workspace and 1,024 paths, or
one has expired. Then it scans. A running total in each generation makes that choice O(1).
`TestReadCostIsTheSmallerOfDifferenceAndWorkspace` asserts these counts.

## What the rules need beyond rows

- **Is this directory empty?** A scan for a live child passes any number of tombstones. We considered refusing whenever
  anything under the directory changed, but then a file that another run created and deleted would block the deletion. So
  each directory has a summary with its child count.
- **Did another mount change this subtree?** The last change alone is not enough, because a mount's own commit would hide an
  earlier one by another mount. Walking back through versions is unbounded, and wrong once old rows are pruned. So rows and
  summaries keep two generations: the last change with its writer, and the last change by a different writer.

Records read and written by a one-file commit at depth 3 (`TestCommitCostIsIndependentOfSizeAndAge`). They are equal at
800 and 80,000 files, in one flat directory, and with a base 10,000 generations old:

| | reads | writes |
| --- | --- | --- |
| modify | 7 | 10 |
| add | 8 | 10 |
| delete | 7 | 9 |
| modify, with a precondition on the directory of all files | 9 | 10 |

The time that those take is in [apply-throughput.md](apply-throughput.md).
