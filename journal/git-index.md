# Git's index

## Problem

Git skips a file whose `stat` data equals that in its index. A saved index has the data of another mount, so the first `git status` hashed the whole tree,
which an on-demand mount also has to fetch. Showing the saved data would hide an edit that keeps size and time, and so would repeatable inode numbers
or `core.checkStat=minimal`.

## Design

A saved entry holds a fingerprint: 16 bytes of its content's hash, XORed with the object ID. It is given on one of three proofs: the previous index had it,
Git's `stat` data matches to the nanosecond and is older than the index, or the bytes hash to the object ID. The second is the only one that holds under a filter.
A mount shows its own `stat` data where the manifest matches the fingerprint.

| decision | reason |
| --- | --- |
| The fingerprint is in the device, inode and owner fields, with zero times | It can match no file, and no reader meets an invalid nanosecond count. |
| The overlay shows indexes in a top layer of their own | Lower layers are shared between owners, and an index names its owner. |
| That layer is reused until a clean file gets a new inode | Most generations only make files dirty. Converting for each would add the conversion to every warm mount. |
| An incomplete mount gets a virtual file, computed at its first read | A run without Git neither fetches nor converts 3 MB. The shown size equals the stored one, so it is known in advance. |
| A complete mount converts at once | It must not depend on the device server or the executor. |
| After an executor's restart, an unread virtual file shows the stored bytes | The inode tables ended with the process. Git accepts those bytes. |
| A copy waits for the next second only if copying took longer | Its files have the present change time, and Git compares whole seconds. Always waiting adds half a second to a tiny mount. Otherwise the index is backdated, and Git reads the files. |
| No Git library | The rewrite must keep the length and every other byte, for both hash functions, with unknown extensions. That is a patch of fixed fields, not a decode and an encode. The parser that compared indexes already existed. No library was measured. |

## Results

A generated repository of 30,000 files of 6 KB, on a quiet machine with 32 cores, 3 storage nodes over loopback. Each build ran three times, alternately.
Times are ranges in ms, through the command line. The release's cold mount is complete, and the new one on demand, so that row includes other changes.

| | 1e12859 | now |
| --- | --- | --- |
| `git status` in a plain directory | 41 to 55 | 38 to 57 |
| first `git status`, warm executor | 879 to 950 | 60 to 94 |
| the same, after a generation that edited a file | 860 to 1,015 | 59 to 69 |
| the same, cold executor | 1,074 to 2,038 | 118 to 160 |
| cold mount | 221 to 444 | 135 to 173 |
| warm mount, also after an edit | 15 to 25 | 14 to 22 |
| **warm mount after a generation that changed the index** | 15 to 30 | **37 to 53** |
| commit after `git status` and an edit | 24 to 37 | 14 to 20 |
| **commit after `git add`** | 35 to 60 | **65 to 85** |
| import | 656 to 703 | 824 to 867 |

Two misses remain. The first mount of a changed index pays for one conversion. Its time is spread over reading and verifying the index, parsing, the walk of the manifest,
two SHA-1 passes and the write. Hash maps of dependencies and inodes were half of the profile at first. Sorted slices removed them, but on a loaded machine
`BenchmarkConvertToShown` only went from 39 to 33 ms. Patching the previous shown index would avoid most of the rest, and was not built.

A cold `git status` takes three times a plain directory's. A trace on php-src shows that it reads, one after the other: `HEAD`, `config`, `packed-refs`, the index (3.2 MB),
the pack's index and the pack, `info/exclude`, and each `.gitignore`. Each can be a miss. The index keeps its `TREE` extension, which lets Git skip the unchanged trees.

## Details

[The manual](../docs/git.md) has the rules. These hold too:

- The stored index has a fingerprint in place of each clean file's `stat` data, and no untracked cache or fsmonitor state. Git accepts it, and reads each file once.
- A fingerprint holds while the file keeps its content, its modification time and the attributes that may match it.
  If the file has the very bytes of its blob and no attribute converts it, the content is enough.
  It never is if the repository's configuration has `core.attributesFile` or an `include`.
- An incomplete overlay converts the index at its first read, a complete one in the first mount after it or a clean file has changed, and a copy in each mount.
  A mount hashes up to 16 small files whose fingerprint no longer holds.
