# Independent check of the promises

A model that wrote none of the product's code or tests listed the promises, built its own harness and ran it. The harness is not in
this repository. It is a black box: it uses the CLI with `--json` and `cluster.json`, and no code of `test/`.

## Promises and how each was checked

| promise | check |
| --- | --- |
| P1 | Every acknowledged commit is in a replay of the clients' own edits, which every later mount must equal. The last mounts come from an emptied executor, with its peers and two of five storage nodes killed. `verify` is clean. |
| P2 | Each mount is compared in full: kinds, modes, times, link targets and content. Every entry is opened by name, and some absent names are looked up. No mount, rebase or `log` is older than a generation that was returned before it began. |
| P3 | No accepted commit writes a path that another mount changed after its base, or leaves an entry without a parent. Each conflict names a real, related change. Union merges keep each line once, in order. A refusal leaves the mount as it was. |
| P4 | Each generation has exactly one commit, in real-time order, and all readers of `log` agree on its digest and message. |
| P5 | A failed mount exits 75 and leaves nothing. |
| exit 75, 76 | Each attempt has its own message. That of an exit 75 never appears in `log`. Repeats after 76 apply at most once, and return that generation. |
| CLI reference | About 1,400 assertions on commands, flags, fields, exit codes, bad input, `--request-id`, `--timeout`, merges, rebase, path rules, leases and limits. They run on overlay, on copy, and as a user without privilege. |

## Method

Five storage nodes run with `--retention 3s` and a `gc` loop. Ten clients on four executors, one with the copy backend, edit three
workspaces: a contended one, one with directories of 1 to 3,000 entries, and one with files of up to 21 MB. Names include 255 bytes,
newlines, invalid UTF-8 and `.wh.` prefixes. A quarter of the mounts and commits have timeouts of 8 ms to 3 s.

The 19 kinds of fault come one at a time: `SIGKILL`, `SIGTERM` and `SIGSTOP` of the leader, a minority, a majority or an executor;
a restart of all nodes; empty and older data directories on two storage nodes, also during such a restart, and on an executor; and
overwritten, truncated and deleted cache files, with the executor running or down.

Not covered: partitions, power loss, full disks, clock steps and membership changes, which `test/fault` has; `restore` and `fork`
under faults; backup; and the limit on entries.

## Results

The machine was shared, at load averages of 40 to 1,000.

| build | duration | faults | calls | generations | mounts compared | conflicts | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the fixes below | 90 s | 27 | 3,206 | 629 | 644 | 85 | 0 |
| with the first fix of finding 2 | 330 s | 63 | 7,921 | 1,092 | 1,138 | 181 | 0 |
| with all fixes | 50 s | 18 | 2,896 | 610 | 631 | 98 | 0 |

One more run was void, because another job exhausted the machine's threads and the harness could not start processes.

The harness can fail. Each of these builds was caught in one run of 45 s:

| deliberate bug | report |
| --- | --- |
| the last name of an EROFS directory has no terminator | a listed file gives `ENOENT` |
| no conflict check for existing files | lines of acknowledged commits are missing |
| no record of results | a commit is applied twice, or after it was refused |

## Findings

All came from the check of the CLI reference.

1. **A read-only mount could commit** on the copy backend, which cannot prevent writes. The manual said that it was refused. It is now `permission_denied`.
2. **A reverted file was saved with its base's old modification time**, if an earlier commit of the mount had changed it. The fault suite
   found this at the same time. Its fix left the same error in `rebase`, which is fixed too.
3. **After `commit --to-fork`, `unmount` needs `--discard`.** That is safe, and is now documented.

Two reports were the harness's errors. It passed `--timeout` after `--`. It also expected `changed: true` from the repeat of a commit whose
reply the CLI had missed; without `--request-id`, that repeat may give the right generation with `changed: false`, as the reference allows.

## Review of changes to the fault suite

| change | verdict |
| --- | --- |
| A rebase is judged by content, not history. | Right. P3 is about commits, whose rule is unchanged. A rebase takes a new base, only a change that upstream reverted passes, and equal edits of a file still conflict. |
| `ESTALE` is accepted from a lazy mount. | Too loose: it, `ENOTCONN` and `ECONNABORTED` were accepted whether or not the executor had died, and `EIO` in tests without faults. They now need a shutdown during the mount, and `EIO` needs a suite with outages. |
| `EXDEV` is accepted on a full disk. | Right. It applies only while that executor's disk was full, and a failed rename saves nothing wrong. |
| A run goes on for up to 8 violations. | As strict: any one still fails it. |
| The mutant without fsync may report "does not exist". | Right for a lost workspace, and narrowed to that. |
| The resizing test peaks at five nodes by default, not nine. | A smaller default workload with the same checks. `-grow-to 9` runs the original. |

## Repeat on the final code

The same harness at commit 6305b94, with a new seed, while the whole test suite ran on the same machine: 240 s, 64 faults of 19 kinds, 12,521 calls and
2,641 mounts compared in full, with no violation. Four commits ended in `internal`, and their causes were not kept. The interface check passed on the
overlay backend (1,429 checks), on the copy backend (1,432) and as a non-root user (1,428).

## Second check: the changes since the first version

Another model, which also wrote none of the product's code, extended the harness. It had read the code that builds captures, exports and mount scans, to aim the workload.

A second workload adds eight clients that each own a workspace, so the expected content of every generation is exact. Every node has its own ext4 file system, and packs are erasure coded after 3 s.
Its 18 kinds of fault add full disks on the leader, a minority, a majority or an executor, and kills of the executor or the leader 20 to 400 ms into a commit of more than 2,048 changes.
Any `internal` error or unasked exit is a violation.

| subject | check |
| --- | --- |
| captures that build on the previous one | Up to 25 rounds per mount of directory renames, their reversals, deletions, reverts and moves into and out of excluded names. Each `status`, `diff`, rebase and later mount equals the model. In 40% of the mounts `status` also runs during the edits. |
| current reads | Right after each commit, two of `log`, `list` and `diff` on any executor show it. |
| `fork`, `commit --to-fork`, `restore`, `export` | The result equals the model. A fork's source is deleted, sometimes collected, and the fork is mounted cold on one or three executors at once, also above 32 MiB and lazily. |
| exit 75, 76 | Each attempt after a 75 has a new key, so one that is applied shows as an extra generation or workspace. Twelve creations at a time go through one executor, which makes it use HTTP/2. |
| `busy` (no faults) | 192 sandboxes per backend, eight at a time on two executors: bind mounts of the root or a subdirectory, in this or another namespace, and working directories. Each blocks `unmount`, and its late write is kept. |
| layers, damage, leases (no random faults) | Mounts stay exact while 40 commits replace their layers. Over a damaged cache a lazy mount commits the right bytes, and a complete overlay is refused. `commit --to-fork` works after the lease expired and the source was emptied or deleted, and collected. |

### Results at f887c96

Each run had new seeds and its own 8-core VM, on Linux 7.3.

| workload | seed | duration | faults | calls | mounts compared | violations |
| --- | --- | --- | --- | --- | --- | --- |
| first | 8101 | 420 s | 123 | 22,629 | 4,796 | 0 |
| first | 8102 | 420 s | 134 | 23,235 | 5,058 | 0 |
| second | 8103 | 420 s | 100 | 70,849 | 4,861 | 0 |
| second | 8104 | 420 s | 100 | 71,084 | 4,767 | 0 |

The owners made 6,293 commits, 146 of them above 2,048 changes (28 resolved after exit 76), 1,618 rebases, 877 commits to a fork, 617 forks, 395 restores, 1,825 exports and 647 cold mounts
of the large workspaces. Only 5 lazy commits followed damage to the cache. The interface check passed on overlay (2,108 checks), on copy (2,111) and as a non-root user (1,913).

Eight earlier runs, at 504da18 and 4d172fc, had 542 faults and 250,964 calls in 2,090 s. Three of them failed: two with the findings below, and one because the harness did not know `base_damaged`.

| deliberate bug | report, in one run of at most 30 s of faults |
| --- | --- |
| a capture ignores that a directory's origin changed | a wrong `status`, `diff` and rebase |
| the mount scan ignores a second mount | 192 of 192 sandboxes lost their mount |
| `export` writes a repeated chunk only once | wrong bytes |
| reads skip the quorum round | 8 stale results, of `log`, `list` and `diff` |

Not covered: partitions, power loss, clock steps, membership changes, upgrades, backup, link pacing, the limits on size, and kernels that need loop devices. The second workload never empties an executor's disk during the faults.
A black box does not show which download path or kind of read a cold mount used.

### Findings

None loses data. Judging by its code, the first version behaves the same. The manual states the first and the third, and the harness accepts exactly those cases.

1. **An interrupted `fork` of a large workspace pins its source until the 15-minute stage timeout,** also after its repeat has succeeded, so `delete` is `busy` that long.
   The repeat is another request with its own stage, and no session holds the first. Not fixed: releasing it changes apply, and old and new nodes would diverge during an upgrade.
2. **`diff` lists a file whose modification time alone differs,** unlike `status`. That was first only documented, and then fixed by d551400, since a time alone is no change.
3. **A commit that succeeds just after its `--timeout` is reported twice.** The next `commit` gives the same generation with `changed: true`, because the executor cannot know that the first reply arrived.

### Repeat at d551400

The same harness ran again after the fix of `diff`, for 360 s on each of four VMs, twice with each workload (seeds 9100, 9101, 9105 and 9108): 390 faults, 126,324 calls and no violation.
The three interface checks passed on all four. The author of the fix started these runs, and changed one expectation of the harness: the `diff` of a restore no longer includes times.

### Review of changed tests

| change | verdict |
| --- | --- |
| `EROFS` is accepted from a lazy mount around a restart. | Too loose: a mount that stayed read-only passed if a later restart repaired it. It must now be writable once its executor answers for it. |
| `ENOSPC` on a write waits, where it stopped the node. | Right for the new behavior, and failed fsyncs and `EIO` still stop it. The replacement filled only a follower's disk, so a leader's case was added. |
| The read cost bounds grow from 2 and 4 extra reads to 8 and 12. | Right. They are still constants, with 20,000 versions of a path. |
| A client has 32 spans in flight, not 64. | Stricter, and it follows the product's limit. |
| The fan-out bound allows 1 MiB per hedge. | Stricter: the default run had no upper bound, 1 MiB is the largest range read, and `-targets` allows nothing. |
| The quorum test accepts 76 with `--timeout`. | Right. The call is additional, needs "no reply from executor", and must leave no mount. |
| The others: no excused exits, no `internal`, nine nodes, larger commits, more edits. | Stricter. The benchmarks in `test/peers` were read only in part. |
