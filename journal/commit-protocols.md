# Optimistic commit protocols

A run works on a snapshot for minutes and then commits, while up to 1,500 others do the same. Before
choosing a commit rule we read how four systems decide such a commit. The figures are from
throwaway experiments on 8 cores of a shared VM, with one unreplicated server each, mostly single
runs; `*` marks a run that overlapped other load.

## Snapshot isolation

Each transaction reads one committed state, and of two concurrent writers of one item the first to
commit wins. That prevents lost updates. It permits write skew: A reads `x` and writes `y`, B reads `y`
and writes `x`, and both commit. Preventing that needs the read set. Ours would be useless: one `rg`
reads every file, and would then conflict with every commit.

## Four systems

| | refuses | misses | costs |
| --- | --- | --- | --- |
| Subversion | A file that both sides changed, without comparing content; two additions of one name, even identical directories; two deletions; a deletion against a modification. | Reads. | The server merges the transaction's tree with the newest revision, and starts over if another commit lands meanwhile. The merge loops over all entries of each directory that both sides touched. |
| Mononoke pushrebase | A pushed path that equals, or is a prefix of, a path that the server changed since the base, or the reverse. The source of a copy counts as changed. | Reads other than copy sources. | It fetches every commit since the base, so an old base is slow, and beyond a configured depth is refused (`RootTooFarBehind`). Moving the bookmark can lose a race, and is tried up to 100 times. |
| lakeFS | A three-way merge by object identity: different changes on both sides, or a change against a deletion. | Reads. Equal changes on both sides merge, so two increments of a counter from 7 both write 8 and one is lost. A change that was reverted is invisible. | A commit rewrites each touched range and the metarange of a two-level Merkle tree. The branch update is conditional, and is retried with backoff. |
| Iceberg | Whatever breaks the operation's stated assumptions, such as a compaction whose input file is gone. At the serializable level, also a new file that might match the operation's condition. | At the snapshot level, that new file. | One metadata pointer per table is swapped atomically. Any other commit makes the swap fail, and the loser writes new metadata and tries again. |

With 150 writers from one base:

| | own files: seconds (attempts) | one shared file: seconds (attempts, worst writer) |
| --- | --- | --- |
| git | 92 (2,886) | 105* (3,130, 44) |
| Subversion 1.14 | 2.6 (150) | 27 (1,284, 16) |
| lakeFS 1.84 API | 8.7* (150) | 77* (2,730, 27) |
| etcd 3.4, 3 members, compare-and-swap | 0.03 (150) | 3.7 (10,269, 136) |

We did not run Mononoke or Iceberg.

## What we took

- **Judge paths on the server**, like Subversion and pushrebase. git judges the branch, and needed 19
  attempts per writer for files that nobody shared.
- **Judge inside the log.** All four validate first and then race for one pointer, so a slow commit can
  lose repeatedly to fast ones on unrelated paths. Here the check and the new generation are one apply step.
- **Compare versions, not content.** lakeFS's rule for equal changes loses an increment. Here an identical
  write, a revert and a create-then-delete all conflict.
- **One exception:** two commits that create the same directory with the same mode merge. Under
  Subversion's rule, two runs that each write their own file into a new `notes/` would conflict.
- **Look at the path's newest row, not at the commits since the base.** A run's base can be 100,000
  generations old. Pushrebase's cost grows with that age, and Subversion's with the directory's size.
- **Let the writer state its assumptions**, like Iceberg. Write skew is real for files: one run's `m.db`
  with another's `m.db-wal` is a corrupt database. Preconditions (`--require-unchanged`, `--require-head`,
  atomic path groups) name what was read, and cost one lookup each.

None of this helps with one shared file: even etcd needs 68 attempts per writer there. That takes a queue.

## Sources

- apache/subversion at 005b0621: `subversion/libsvn_fs_fs/tree.c`, `merge` and `svn_fs_fs__commit_txn`.
- facebook/sapling at 043887c1: `eden/mononoke/pushrebase/src/lib.rs`; `intersect_changed_files` from other revisions of
  that module; `tests/integration/test-pushrebase-copy-src-changed.t`. Later revisions add a content merge, which we did not study.
- lakeFS: <https://docs.lakefs.io/v1.61/understand/how/merge>; treeverse/lakeFS at 02087937:
  `docs/understand/how/versioning-internals.md`; `Graveler.retryBranchUpdate`.
- apache/iceberg: `docs/docs/reliability.md` at 0696ebb3, and `core/src/main/java/org/apache/iceberg/IsolationLevel.java` at 37cd6ab4.
