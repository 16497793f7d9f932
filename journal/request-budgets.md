# Budgets for the work of one request

## Problem

Limits counted items: paths, workspaces, calls. Testers, which are models, sent valid requests whose items were expensive. One stopped a cell for good, and others took gigabytes.
The rule is now that work is charged in bytes or steps before it is done, and that a tenant holds or waits for only a share of each budget (`platform/keyedsemaphore`).

## Globs in apply

A log of version 4 may hold an entry that takes 45 minutes, and one replica may have finished it. So the new build must reach the same result, sooner.

| option | verdict |
| --- | --- |
| Charge the product of both lengths at every version | Replicas of two builds would disagree. Rejected on paper. |
| The same, from version 5 | A stopped cell cannot raise its version. A harmless pattern of 200 bytes would also conflict on 10,000 paths. |
| Limit the wildcards of a glob | `*aaaa…` has one wildcard and 250 active states. It would refuse long lists of extensions too. |
| A lazy deterministic automaton | Fast for the tester's pattern, and no better for `*a????…`. Rejected on paper. |
| **Resume after the directories that sorted paths share, and count the states visited** | Chosen. A path then costs its name, not its length. |

Go's `regexp` cannot resume, and its step count could change with the compiler's version. So `pathglob` has its own automaton, which a test compares with the former translation.

| one match, `BenchmarkMatch` | regular expression | automaton |
| --- | --- | --- |
| `**/*.{md,txt}` | 812 ns | 911 ns |
| Git's checkout files | 402 ns | 296 ns |
| the tester's pattern, on 210 bytes | 2.7 ms | 1.8 ms |

The tester's commit takes 0.15 s in storage instead of over five minutes. The worst entry of version 4, with 65,536 names of 255 bytes, would still take about two minutes, once.

**A wrong guess:** that every valid pattern has one meaning in both. The comparison found that the translation closes a class at a leading `]`. Stored rules may rely on that, so those patterns keep the regular expression, and are charged the product.

## A namespace's share of the log

A bounded entry can still take 0.2 s, and 256 may be in the log. The leader now estimates each command in records, and a namespace has 32,768 in flight.

- A limit on all commits with globs was rejected on paper, because atomic groups give them to ordinary jobs.
- Measuring apply afterwards lets the first burst through.
- So the leader tries the preconditions outside apply, for 2,048 steps. A commit that needs more runs alone in its namespace.

Imports have no name yet, and share one budget. A commit waits for as long as its attempt lasts: a timeout of its own would have lost its position in the queue.

## Patches

| option | verdict |
| --- | --- |
| Call a file of over a million lines binary | A table of 30 MB would lose its patch. |
| One hunk for everything between the first and last change | Two distant edits would give 60 MB. |
| Give the library one segment at a time | Its hunks can end without context, which `git apply` takes for the end of the file. |
| **An anchored comparison in windows, with its own writer of hunks** | Chosen: 195 MiB instead of 1.5 GiB, for 15 million lines. |

## Listings and differences

Only the read shows a list's size. Waiting for each page's memory can deadlock. Streaming the pages through would need a pin and a resumable read, and would hold a storage node's slot for a stalled client.
So pages are charged as they arrive, without waiting. A call that runs out only measures the rest, waits for the whole, and reads again. An idle server reads once.

## Merges

- **The mount store.** A file of its own for each ancestor would have been outside the mirror and the eraser. Pieces of 256 KiB inside the store, for any value above 1 MiB, change no caller.
  Twelve merges of 20 MB now peak at 368 MB under a limit of 512.
- **Turns.** Waiting inside `reserveMemory` can deadlock, because a merge takes memory before and during its reservation. A merge waits once instead, before it holds anything, for an estimate of the whole.
- **The comparison** has a budget whose holders wait for nothing. Its lines now share the file's memory. The constants come from the peak of the live heap and stacks:

| one edit on each side of | file, MB | peak, MB | first estimate, MB |
| --- | --- | --- | --- |
| a million equal lines; distinct ones | 2; 6 | 161; 187 | 320 |
| 200,000 lines of 100 bytes | 19 | 29 | 112 |
| YAML with 300,000 keys; 1.9 million values | 3 | 121; 310 | 146; 463 |
| TOML with a million dots in its keys | 1 | 381 | 976, since halved |
| JSON with 500,000 keys, as text; by keys | 5 | 58; 387 | 52; 325, since raised |
| CSV with 2 million fields in a row | 1 | 83 | 122 |

## Commits, manifests and archives

- **A commit** waits once, after its capture has shown the number of changes, and before it holds a reservation or the memory of a merge. One that already has a reservation is charged without waiting. No budget is held [during a long wait for one](bugs/waiting-commit-holds-its-memory.md).
- **A manifest** is charged until its call ends. A charge for each call was rejected on paper: the generations of a workspace share their memory, so it would have queued the writers of one large workspace for nothing.
- **An archive** shows its size only as it arrives, so its charge grows, and [a second budget](bugs/concurrent-imports-wait-for-each-other.md) ends a cycle of waiting uploads. A later `zstd` frame can have a larger window than the first, and the library has no callback.
  So a reader in front of it looks for frame headers. Charging the largest window for each upload would have allowed one at a time under 512 MB.

## The measured heap

The budgets sum to over twice the limit, a call above its budget ran alone whatever its size, and open mounts had none.

| option | verdict |
| --- | --- |
| A budget for mounts | Mounts and generations share their trees, and a run changes files without asking. Each estimate would be far too high or too low. Rejected on paper. |
| Cancel the largest call when the heap is full | It would cancel commits after they were sent. Only the loading of a manifest is cancelled so, because its estimate cannot know the length of the paths. |
| **Compare the runtime's live heap, plus the estimates of admitted work, with the cgroup's limit** | Chosen. It covers what nobody has charged. |

- **The cgroup's limit, not `GOMEMLIMIT`.** That is a soft limit, so work above it succeeds today, and must not be rejected.
- **Thresholds rise towards the commit.** With one threshold, the captures that wait for their commits would fill it, and no commit could start.
- **A capture that lacks memory drops what it has,** and tries again, one at a time. Waiting with half a tree would deadlock, and would hold one of the 32 slots that small commits need.
- **The estimates are the least that the work takes,** so that little is rejected which fitted before. The budgets keep their higher ones, since they only make work wait.
- **Watches** of one generation share its decoded changes. Charging each watch, as for a listing, would have made each read them from the leader by itself. Only the encoding is charged to each, in a budget of its own.
  My first version reserved it in the heap until it was sent, and a tester's 16 stalled readers then kept every mount out. The second held the budget instead, and 40 of them stopped every other watch. The third held it for 2 s, and their encodings filled the heap. It is now released only while the heap is small, so [stalled readers can still delay others](bugs/stalled-watches-delay-other-calls.md).
- **A difference that has yet to be read counts as large,** and is charged once it is known. My first version subtracted the nearest loaded manifest, and a tester's 24 unrelated forks of an empty workspace killed the executor. They did so again with a reservation of 2 MiB, which is now up to 64.
- **Mounts stop at 60%, and a copy needs room for its own scan.** With 70%, a tester's 18 copies of 80,000 files were all admitted, and none could be scanned, and so unmounted.
- The cache retained 256 MB of unused manifests, and 128 MB of frames for peers, under any limit. They now have a quarter and an eighth of it.

**A wrong guess:** that a mount takes twice its manifest, 320 bytes an entry. That is what stays. A cold mount of 400,000 small files peaks at 780, and one of 700,000 still killed the executor.

| executor under 512 MiB; one run each | before | after |
| --- | --- | --- |
| import of 1,990,000 entries; mount of them | killed; killed | `limit_exceeded` |
| export, `put` and restore of them | succeed | succeed |
| a watch of that generation | succeeds, at a resident peak of 462 MB | `limit_exceeded` |
| each of those calls, `ls` and a commit of 100,000 files at once, also on a gateway | not run | no node is killed; another tenant's slowest commit takes 1.5 s on a busy machine |
| commit of 250,000 new files; 330,000; 450,000 | succeeds; not run; not run | succeeds; succeeds; rejected |
| 150 mounts that each commit 5,000 files at once | not run | all saved in 42 s, at a resident peak of 486 MB |

## Path rules and TOML

256 costly globs could take seconds for each long path on an executor or gateway, in code that returns no error.

| option | verdict |
| --- | --- |
| Limit the complexity of new rules | Stored rules remain, and a limit that admits ordinary lists still allows 0.5 s for a long path. Rejected on paper. |
| Stop matching once a counter runs out | A caller that missed the counter would act on a wrong match. Rejected on paper. |
| **Count the steps for the changed paths before the rules are applied** | Chosen. A path has 2^20 steps, and a call 2^28 more. Rules whose length shows that they fit are not run twice. |

My first allowance of 2^18 was too low: four rules of 256 ordinary globs take 446,000 steps for a path of 88 bytes.

The TOML library's decoder finds keys by a linear search: 1.9 s for 30,000 keys. A limit on keys would have rejected files that merge today, and an estimate of the search needs a tree of the keys.
That tree is already the check for repeated keys, so it replaces the decoder, and a test compares the two. The decoder still checks each date: without that, a tester merged a side that had month 13.

## What is not bounded

- The memory of the mounts that an executor recovers at its start, and of its device server.
- The time that costly `track_reads` globs take for one mount.
