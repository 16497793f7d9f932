# Private checkouts, ignored outputs and the agent profile

## Problem

Jobs that each commit to a branch of their own all change `HEAD`, the index and the work tree, so one of 32 was saved. Each rerun then started on the winner's branch.
Switching back worked, but no model can be trusted to do it, and `dist/` cannot be declared regenerable for every project, because some track it.

## What proves that a checkout may be skipped

| option | verdict |
| --- | --- |
| Run `git status` in the executor | The repository's configuration can make Git execute anything. |
| Trust the index's `stat` data or its fingerprints | Those say that Git takes a file for clean. A clean filter can drop data, as one that strips a notebook's outputs does, so clean is not recoverable. |
| Trust the index's cached tree | It is often invalid, and says nothing about shared paths. |
| Hash every tracked file | Its cost is the repository's, and an on-demand mount would download it all. An uncommitted edit in the base would also end every job's privacy. |
| **Hash the index into tree IDs, and hash the changed files** | Chosen. It reads one commit object, and a tree object only where the IDs differ, as they do above a staged shared file. |

The first version proved only the files that differ from the base. `TestRandomPrivateCheckouts` found the hole in 2 of 160 histories: a run commits a new file and then deletes it, so nothing differs from the base,
and the uncommitted deletion was dropped. The file of each changed index entry is now proved too. After that, 560 histories on each backend gave one failure, a message of `cmp` in the test's own script.

The skipped changes are removed from the commit's list, and stay changes of the mount. A later uncommitted edit therefore saves the whole checkout. A merge sees the mount with those paths restored,
or else the job's branch would count as checked out, and conflict with every commit on the workspace's branch.

If the run moved the workspace's branch and ended on other content, the commit conflicts. Building that branch's files from objects would need Git's filters.

## Libraries

go-git applies deltas and decodes pack offsets. Its pack index is read whole into memory and holds only SHA-1, so the lookup is ours, and reads single chunks. Each object that is read is hashed.
Its ignore matcher lets a pattern match any leading part of a path, and passes classes such as `[!a]` to `filepath.Match`, which reads them otherwise. Ours applies `path.Match` to each name, for a closed list of syntax.
`TestIgnoreRulesAgreeWithGit` compares it with `git check-ignore`.

## Real repositories

32 jobs started from one generation on two executors. Each made a branch, edited the same source file, installed, built, tested, committed, pushed with `-u`, and changed a Markdown and a JSON file in `memory/`.

| repository | setup | saved without a rerun |
| --- | --- | --- |
| vercel/ms | `npm ci` of 7,500 entries (jest, TypeScript and husky; its other tools were removed), `tsc`, jest | 32 |
| pallets/itsdangerous | a virtual environment, which was added to `.gitignore`, and one file of pytest tests | 32, and 1 without the profile |
| dtolnay/semver | `cargo test` of one file, without its optional dependencies | 32 |

Each branch had exactly its own commit, both notes had all 32 updates, `git fsck --full` passed, and the head passed those tests. So did 6 jobs each from a base that had the installation.
The first attempts changed the profile. Each job of the Rust library wrote an ignored `Cargo.lock`, so ignored lock files are regenerable. husky writes `.husky/_`, which ignores only itself, and `core.hooksPath`,
so that directory has a plain rule, and a change of `[core]` no longer counts as one of the checkout. A `.venv/` that the base does not ignore still conflicts.

## Cost

`snapws commit` after one Git commit on a new branch, in ms: the median and range of 7 alternating runs on overlay mounts, on 32 cores at a load of 340.

| tracked files | the job changed | 53cc2b5 | now, without rules | with the profile |
| --- | --- | --- | --- | --- |
| 100 | 1 file | 55 (48-115) | 51 (42-79) | 50 (31-72) |
| 100 | 100 files | 117 (79-145) | 87 (64-127) | 84 (58-110) |
| 100 | 1 file, 5,000 outputs | 580 (431-1,058) | 447 (380-575) | 241 (184-365) |
| 30,000 | 1 file | 154 (116-159) | 106 (84-167) | 179 (157-200) |
| 30,000 | 100 files | 197 (152-245) | 212 (173-261) | 210 (195-355) |
| 30,000 | 1 file, 5,000 outputs | 541 (350-708) | 422 (353-455) | 344 (225-466) |

The proof parses two indexes and hashes one, which grows with the repository: up to about 70 ms for 30,000 files at that load. A mount whose `HEAD` is unchanged reads nothing for it.

## The benchmark of jobs

`snapws bench jobs` gave:

| repository | saved without a rerun | their commits |
| --- | --- | --- |
| Express, with its 1,313 tests under coverage | 32 of 32 | median 51 ms, longest 80 ms, in one run on a shared 32-core VM |
| generated | 32 of 32 | median 0.46 s, longest 1.1 s, in one run at a load average of about 300 |

## Details

[The manual](../docs/git.md) has the rules. These hold too:

- The executor runs no Git. It compares the index with the branch's commit, and hashes each changed file, so only bytes that the saved repository has are skipped.
  Of a file's mode it compares what Git does: the owner's executable bit.
- A pattern with a named class such as `[[:digit:]]`, other punctuation than `._~#` in a class, or `**` inside a name ignores nothing.
  As an exception, it ends the effect of all patterns before it.
