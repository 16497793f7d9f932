# Proposals

## Problem

A supervisor that reviews work before it is saved had to keep a mount on one executor, or resume a checkpoint to read it. A back end behind a gateway could do neither.

## How a merge gets its verdict

| option | verdict |
| --- | --- |
| Resume the checkpoint in a hidden mount, and commit that. | Not built. A gateway cannot mount, and an executor would download the whole base. |
| Send the checkpoint's changes as `CommitFiles`. | Not built. It loses the mount's earlier commits, replaced directories, moves, copy group and fence, so it would accept what the mount refuses. |
| Load the checkpoint's commit state into a transient `CommitState`, over a tree in memory. | Chosen. `Commit` is the same code. Four things differ: moves come from the checkpoint, Git's indexes are already in their stored form, merged ancestors come from memory, and the messages name no directory. |

A seeded test commits 40 random pieces of work from mounts into one workspace, merges them as proposals into a twin, and compares verdicts, skipped paths and content.

The new chunks are downloaded and uploaded again, because storage accepts only chunks of the workspace's own packs.

## Removal

A merge deletes its proposal in a second log entry. Doing it in the commit's entry would change the workspace's pins while a staged commit holds a copy of that record.
A crash between the two is harmless: the commit is one of the copy group, so a second merge is `superseded`.

## Dry runs

A dry run on the executor would need a second copy of storage's rules. Storage instead applies the commit and discards the writes, so limits and quotas are judged too.
The price is the upload, whose packs stay until collection.

## Forks

A second merge of a fork needs what a mount keeps after a commit: for each path its last saved content, and whether storage took that verbatim.

| option | verdict |
| --- | --- |
| Store that state as a hidden checkpoint after each merge. | Not built. It is a second, possibly staged, write that must be atomic with the commit. |
| Record and pin both generations of each merge, and replay them. | Not built. The cost grows with each merge, and a fork would pin its source's history. |
| Record only the last merged generation of the fork, and compare it with the source's head. | Chosen. Equal content is based on the head, and any other merged content has diverged. It missed a change that others made and undid, so the merge [now also asks who changed a path last](bugs/later-fork-merge-ignores-an-undone-change.md). |

Preconditions of atomic groups must ignore the fork's earlier merges, so storage also keeps their writers, as for a resumed checkpoint.
A merge that writes nothing still moves the mark. Otherwise each later one would offer the same omitted changes again.

A fork of `commit --to-fork` is not mergeable. Its first generation holds its mount's earlier commits and may be fenced, and storage records neither.

## Older servers

A server of an earlier release ignores an unknown field in binary protobuf, and would answer `cat --checkpoint` with the head's file.
The Go and TypeScript clients therefore send the largest generation with a checkpoint, which such a server does not find. JSON requests with an unknown field are refused anyway.

## Through each client

One run on a loaded machine, with 100 files and a change of one, in ms. The command includes its start. A plain commit of that change took 11 to 13.

| | `config` | `check` | propose | `diff` | `cat` | `merge --dry-run` | `merge` | `merge --fork` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| command | 17 | 17 | 30 | 21 | 32 | 43 | 27 | 45 |
| Go | 3 | 3 | 11 | 6 | 6 | 12 | 20 | 12 |
| Python | 4 | 5 | 9 | 5 | 5 | 17 | 11 | 16 |
| TypeScript | 18 | 8 | 7 | 14 | 14 | 17 | 14 | 13 |

Large inputs are timed only through the command, [below](#measurements).

## Measurements

Through the command line, on 4 cores of a shared AMD EPYC VM with one storage node, three runs each. The large workspace has 45,912 files, and the work adds 10,000 files of 10 KB of random bytes.

| | one small file | large |
| --- | --- | --- |
| the commit of a `run`; its proposal | 7 to 10 ms; 5 to 7 ms | 470 to 540 ms; 630 to 730 ms |
| `diff --checkpoint`; `cat --checkpoint` | 16 to 21 ms; 16 to 18 ms | 110 to 130 ms; 100 to 110 ms |
| `merge --checkpoint`; with `--dry-run` | 23 to 24 ms; 18 to 21 ms | 730 to 900 ms; 730 to 850 ms |
| `merge --fork` | 23 to 27 ms | 720 to 820 ms |
