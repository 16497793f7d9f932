# Merging Git directories, and committing some paths

All of `.git` was one atomic group, so any two runs that used `git commit` conflicted, even on different branches.
Only the first of any number of such runs from one base could be saved.

## Who decides

| option | for | against |
| --- | --- | --- |
| Fine-grained preconditions in one attempt | One round trip. | "No object was deleted" needs a new kind of mark in storage, which the last release's executors would not set. Scratch files need a rule that yields. Which branches are checked out upstream is file content, which apply never reads. Not built. |
| The executor merges, and each attempt requires the whole repository to be as it was merged | No change of storage, so it works with the last release's nodes. Every rule sees three complete versions. | Writers of one repository are serial, and each but the first needs two attempts. |

We built the second. The existing reservation queue orders the writers. 150 simultaneous commits took 2.5 to 4.6 s and 299 attempts, on 32 cores
under a load of 35 to 57, which is 30 to 60 commits a second for each repository. A commit first merges without the reservation, so one that must conflict
does not wait behind a rerun that holds it for minutes.

## What the rules needed beyond objects and refs

- **Directories.** Git removes `refs/heads/x` with its last branch, while the other side adds `x/b`. Directories of objects, refs and logs follow their entries.
- **An empty `packed-refs`.** `git branch -D` of Git 2.39 creates the file with only its header, which made deleting a branch conflict with everything. A test found it.
- **Symbolic refs.** One side can create a ref whose target the other deletes. Changed refs are read only if the other side deleted one.
- **`logs/HEAD`.** It never conflicts, but `git fsck` checks its objects. If upstream pruned, this side's copy yields even where upstream left the file alone.
  If this side pruned, upstream's copy must name only objects that this side's does. Otherwise that is a conflict.
- **Regenerable files.** A commit without `--merge` now reaches the merge, where such a file would have conflicted. It is omitted, as storage would do.
- **A choice for a checked-out branch.** Suppose this side staged a file, and upstream committed to the same branch. `--ours` used to keep this side's index with upstream's branch,
  so the next `git commit` reverted upstream's. Taking the branch too would drop upstream's commit. It now exits 3, and `--theirs` keeps the file unstaged.

`TestRandomGitCommands` checks each generation with `git fsck --full`, and against a model of its refs, HEAD and index. Its first 120 histories had one failure,
in a mount before any commit: `git prune` leaves pruned commits in the commit graph, and fails `git fsck` in a plain directory too. The test now removes that file after those commands.
300 further histories, half on each backend, passed, as did 100 with live rebases and checkpoints. Without the rule for deleted objects, 4 of 20 failed.

## The library

go-git's `plumbing` package parses symbolic refs and validates ref names. The merge selects whole files, so it reads no object or pack.
Two formats stay with our code. The index parser is the one that [converts it](git-index.md), which must keep every byte that it does not change.
`packed-refs` is filtered line by line under `--ours` and `--theirs`, and go-git v5's hashes hold only SHA-1 unless the whole program is built for SHA-256.

## Committing some paths

Filtering the changes of a whole capture is not enough, because one growing log makes that capture busy. The capture therefore compares its two passes only
within the selection, and does not hash open files outside it. Atomic groups depend on file headers, so they are known only after a capture. A group that
reaches beyond the named paths costs a second one.

Reverting the unselected paths in the captured tree would have left the rest of the commit unchanged. It is wrong for Git's index, whose fingerprints
would then vouch for the saved content of a file that the run had edited and staged.

The last release ignores unknown fields, and would have saved everything. So the clients send paths with a call of their own, which it refuses.

## Details

[The manual](../docs/git.md) has the rules. These hold too:

- A change of `[extensions]` counts as one of any other file.
  So does each change of a `config` with a continued line, or a header that has a dot, an escape or a setting beside it.
- The checkout of each work tree is one atomic group: `HEAD`, the index, an operation in progress (`MERGE_*`, `*_HEAD`, `BISECT_*`, `rebase-*`, `sequencer`, and meanwhile `ORIG_HEAD` and `AUTO_MERGE`), and every branch that the base or either side has checked out or is rebasing there.
  An index with unchanged entries is no change.
- Commits that change one repository take its reservation in order, with two attempts each. The mount does not see the other side's refs until a rebase.
