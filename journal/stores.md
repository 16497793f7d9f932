# Atomic groups, stores, excludes and replaced directories

## Problem

Each of these exited 0, and has a test in `test/writeback` that fails on the second version:

- With `--atomic 'index/*.seg'`, `rebase --ours index/a.seg` reverted `index/notes.md`. A precondition could name only a subtree, so the group was the parent directory.
- An edit of a text file `x-shm` was dropped, because its name made it SQLite's.
- `rebase --ours .git` dropped the other side's branch.
- `--exclude build/` dropped the branch `build/fix`, and `mv old new` lost a saved `old/expected.log`.
- An array's directory was created again in another type while another run added a chunk, and both commits were accepted.

## Groups that are defined by a glob

The hard case is a member that one run adds while another edits an old one. The second run cannot name the new path.

| option | verdict |
| --- | --- |
| a precondition for each known member | Misses the added member in one of the two orders. |
| a precondition on the directory; after a refusal, read the difference and retry | Needs no new rule in storage, but adds round trips, and under `/*.seg` every commit has to queue. |
| a version counter for each group, which writers advance | Constant cost, but `restore` and mounts from before the rule do not advance it. |
| **a glob in the precondition, matched by storage** | One attempt, and judged on real rows. It costs nothing unless the directory's summary changed. |

Only the last was built; the others were rejected on these arguments. The scan is bounded (I4), and falls back to the directory.
`--require-unchanged` uses the same mechanism for its globs.

The glob library backtracks over braces: `{a,a}` 24 times was reported to take 11 s. Limiting the number of braces would refuse stored rules, and expanding
them is exponential too. Patterns are now translated to Go's regular expressions. A seeded test compares the two matchers on 150,000 pairs.

## Known stores

One table gives each store's markers or header, members and lock files. A name may add a group, which can only add a conflict.
Leaving a file out needs the header or the markers.

SQLite's `-shm` is not a lock file: it is still saved with a written database, because a read-only mount could not create it.
With the real programs, readers of DuckDB, LMDB and RocksDB (`ldb get`) changed no group. Opening LevelDB wrote a new table, log and
manifest for one `get`, and starting PostgreSQL writes a checkpoint and hint bits. Comparing their records would read both databases whole. Each has a counter that every write
advances, so that is compared, together with evidence that it is still the same database: a rebuilt one can have an equal counter. An error in that proof would lose a write,
so every unknown file, tag or version counts as one. RocksDB can add a column family without advancing its counter, and has a read-only mode, so it gets no such proof.

## Git directories in a rebase

Merging file by file is wrong: `git gc` moves a ref from its file to `packed-refs`, so the same ref can change in two different paths.
Refs are therefore merged by value, and objects are united, which keeps every kept ref connected without walking history.
The price is that objects which one side pruned or packed come back until the next `git gc`.

A one-off check ran 120 seeded pairs of five random Git commands (commits, branches, tags, stashes, resets, `gc`, `pack-refs`, multi-pack indexes, commit graphs), and
rebased with a random side. 119 results passed `git fsck --full` and had exactly the refs of a three-way merge, and one rebase exited 3.

## Replaced directories

Content cannot tell a replaced directory from one whose files were all edited: "no file is unchanged" would make an edit of a directory's only file conflict with
an addition beside it. So directories have identities. On the overlay that is the lower directory which shows through, and otherwise inode and birth time.
The copy backend stores those when it mounts. The inode alone does not do, since ext4 reuses it at once.

A precondition refuses the replacing commit if it comes second. For the other order, storage notes the generation in the directory's summary, which every
change below already reads. That check uses the mount's generation and not the path's base, because a merge raises the latter.

## Excludes

A capture skips excluded directories, but whether a path is excluded depends on what is beside it (a store's markers) and on where it came from.
Reading everything would hash `node_modules` in every commit, and fail on a log that is being written. Instead the pruned capture is checked, and repeated only if
it pruned something that is needed. If a saved file or directory is missing, that check includes a scan of metadata.

A move is recognized by the directory's identity, or by a deleted file's size, time and content. Requiring the source to be gone keeps `sed -i.bak` backups excluded.
Matching by name was rejected: deleting `a/.env` would save a new `b/.env`. A file that is both moved and edited is recognized by its inode, or on an overlay by the
kernel's mark of a copy-up. `sed -i` gives it a new inode, which leaves similar content as the only evidence. That errs toward saving: a deleted file's edited copy is saved.

A first version kept "is this group saved" by the group's identity, and dropped a new LevelDB log whose group overlapped another. It now looks at the group's roots.
