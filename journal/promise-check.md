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
