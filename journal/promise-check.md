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

## Third check: mounts on demand, shared bases, early upload and concurrent appends

A third model, which wrote none of the product's code, built a new black-box harness. Five storage nodes run with `--retention 3s`, `--seal-age 3s` and a `gc` loop,
and four executors with caches of 200 MB, all on six cores. A fifth of the requests have timeouts of 5 to 200 ms. Faults come one at a time: `SIGKILL` and `SIGSTOP` of the leader,
a minority, a majority, an executor or a device server; `SIGKILL` of the last two just after an incomplete mount returns; and an emptied executor.

| promise | check |
| --- | --- |
| P1, P3, P4 | Six clients append to one file with `--merge union`, up to six times per mount, and some also increment a counter. Every mount has exactly the acknowledged lines, in generation order, and their increments. A plain append never conflicts. Generations have no gap, follow real time and agree with every `log`. |
| P1, P2 | Four clients each own a lineage of workspaces, with an exact model of kinds, modes, link targets and content. They commit up to four times per mount, `fork`, `commit --to-fork`, `restore` and delete ancestors, also during a `fork`. |
| early upload | A file of 2 to 4.5 MB stays closed for 0.5 to 2.5 s. It is then kept, truncated, replaced or patched, also through a mapping or with its time restored. |
| P5, reads on demand | A mount that exits 75 leaves nothing. A read fails only if the device server was killed during that mount, and its commit is then `base_read_failed`. |
| exit 3, 75, 76 | A refused line, generation or fork never appears. A repeat after 76 gives one result, which is applied once. |
| the end of a run | `verify` is clean. An emptied executor mounts every workspace exactly, with its peers and two storage nodes killed. |

The hashes in this table and the later ones that the repository lacks name development builds, which were squashed into 4c9567c.

| commit | seed | duration | faults | calls | trees compared (mounted incomplete) | appends saved / refused | forks, of both kinds | restores | deletions | large files | resolved after 76 | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7ff50a0 | 1 | 40 s | 13 | 1,538 | 127 (38) | 499 / 41 | 37 | 14 | 32 | 26 | 143 | 0 |
| 7ff50a0 | 2 | 150 s | 50 | 9,897 | 661 (113) | 3,802 / 259 | 229 | 90 | 234 | 155 | 633 | 0 |
| 4ed69b6 | 4 | 200 s | 59 | 11,435 | 841 (126) | 4,200 / 288 | 290 | 98 | 291 | 169 | 812 | 0 |
| 05b98d7, one executor with the copy backend | 5 | 200 s | 65 | 11,944 | 820 (102) | 4,604 / 242 | 286 | 98 | 296 | 195 | 808 | 0 |
| 32e3a27 | 6 | 120 s | 45 | 8,533 | 582 (116) | 3,326 / 194 | 184 | 68 | 186 | 131 | 519 | 0 |

No read failed in the first run, so the kills after an incomplete mount were added for the others.
At the end of seed 6, `cluster mounts` listed one mount that no client held. The harness does not check whether such a pin is released later.

The harness can fail. Seed 3 ran a build whose collection prunes a tombstone above an inherited entry. A commit was refused, mounts of forks never succeeded, and `verify` failed:
the manifest's digest kept the deleted files from appearing. The checker also reported each of four tampered records: a lost line, a refused line, two swapped lines and a stale mount.

Not covered: partitions, power loss, full disks, clock steps, damaged files, emptied storage nodes, membership changes, upgrades, backup, `rebase`, `run`, `undelete`, modification times,
read timeouts, expired leases, overload and workspaces above about 15 MB. An executor is emptied only while it has no mount.

## Fourth check: long runs, calls without a mount, and power loss

A fourth model, which wrote none of the product's code, built a new black-box harness. It runs five storage nodes and four executors with caches of 200 MB,
a retention of 30 or 60 s, erasure coding after 5 s and a `gc` loop. Each executor has about 14 clients, and 15% of most requests have timeouts of 3 to 300 ms.

Every attempt has its own message, and the clients record the edits that it would save. The checker replays those in generation order, and compares each answer with the result.
No ordering uses a clock: clients exchange the highest generation that any call has returned, and each call records the one that was known before it began.
A clock only bounds waits, and says whether the retention may have passed. Any unexpected error code, or a node that exits by itself, is a violation.

| promise | check |
| --- | --- |
| P1, P2 | Each mount, rebase, `ls` and `cat` equals the replay, and is no older than an earlier answer. At the end `verify` is clean. On one machine an emptied executor then reads the shared workspaces, without its peers and two storage nodes. |
| P3 | No accepted commit, `put` or rebase overwrites a later change, replaces a changed directory or ignores `--require-head`. Each conflict has a cause, and leaves the mount as it was. A counter under `run --retries` equals its generation. |
| P4, `watch` | Each generation has one commit. `log` and `watch` agree on it, and `watch` gives each one once, in order, with the right changes. |
| P5, exit 75 and 76 | A failed mount leaves nothing, a refused attempt never appears, and a repeat is applied once. |
| `commit --path` | It saves exactly that path, and `status` lists the rest. |
| `rebase --live` | The mount equals the head plus its changes. On one machine a process in the cgroup never sees two files of one commit differ, also when the executor is killed during the freeze. |
| checkpoints, TTLs | A resumed mount equals the original, with an excluded file, on any executor. A checkpointed append is committed once. No checkpoint is lost, and an expired mount leaves one. |
| Git | Concurrent commits to distinct branches never conflict. Each mount has exactly the saved refs and a clean `git status`, and `git fsck --full` passes. |
| `--max-bytes`, `purge` | No generation grows past the limit, and each refusal has a cause. A mounted generation is not purged, a purged one is unreadable, and `remaining` becomes empty. On one machine no data directory then has the secret, while the search does find files that were kept. |
| reads on demand | A read fails only after a kill of the device server, and that mount cannot commit. |
| a reboot | A mount's synced, uncommitted change returns and commits, also in a mount that was made a moment before. |

### Results

On one machine each node has a network namespace, and one executor has the copy backend. The faults are kills, pauses and `SIGTERM` of up to all nodes, emptied and older storage disks,
an emptied executor, and partitions, also one-way. Some kills of an executor or a device server wait for an incomplete mount or a freeze.

The separate machines are nine VMs of 2 cores, installed from the Debian package by `docs/deployment.md`, without systemd. A power loss kills every process, clients included, and drops the unsynced writes in the data directory.
It hits one machine, all of one role, or all nine. The kernel does not restart, so an executor's mounts end with its mount namespace, which may flush its volumes first.

| where | commit | duration | faults | calls | generations | trees compared | resolved after 76 | reports |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one machine | 404d26b | 150 s | 28 | 16,502 | 2,323 | 3,838 | 301 | none |
| one machine | 30ab8aa | 240 s | 37 | 21,408 | 3,050 | 4,737 | 385 | none |
| one machine | 30ab8aa | 300 s | 53 | 39,466 | 5,303 | 8,307 | 584 | finding 1 |
| one machine | f503501 | 300 s | 63 | 76,504 | 12,934 | 19,190 | 1,128 | none |
| separate | 30ab8aa | 280 s | 20 power losses, 15 partitions | 48,792 | 7,553 | 12,283 | 881 | none |
| separate | 30ab8aa | 250 s | 19 power losses, 15 partitions | 42,412 | 5,901 | 9,754 | 636 | finding 2, and the boot ID |
| separate | 30ab8aa | 100 s | 14 power losses | 14,347 | 1,869 | 3,426 | 172 | none |

The last column is the verdict of the corrected checker (below). One earlier run of 120 s, which exposed the first errors of the harness, recorded too little to be checked again. No run lost or misreported a commit.

| deliberate bug | report, within 30 s |
| --- | --- |
| no conflict check for existing files | stale changes are accepted, and the counter loses increments |
| reads skip the quorum round | stale `log`, `ls`, `cat` and rebase |
| the cgroup is not frozen | a process sees part of a live rebase |
| a checkpoint's committed copies are not checked | a line is committed twice |
| `--max-bytes` is not checked | the limit is exceeded |
| the Raft log is not synced, with one power loss | 87 answers give a generation a second commit, and 46 checkpoints are lost |

### Findings

1. **One small mount can hold the whole cache.** A mount holds all of its workspace's current segments, dead ones too, and compaction spares the last minute's chunks. With a workspace of 14 MB whose large files were replaced continually, one mount filled the 200 MB.
   Its rebase, and mounts of other workspaces, gave `no_space` for 200 s, until it ended. `docs/cache.md` allows that, and it is not fixed. The harness now follows the error's advice and unmounts, which happened 8 times in the next run.
2. **After a reboot, a mount that has no room in the cache is an empty directory** until a later attempt succeeds, here within a second. Its changes are kept. The manual did not say so, and now does. The harness now waits if `mounts` reports it.
3. **An exit 75 said both "nothing was changed" and "the request may have been applied".** The second part described a pin. Fixed.
4. Two comments of the packaged `storage.toml` were outdated. The steps of `docs/deployment.md` worked as written.

These reports were the harness's errors, and it was corrected:

- It counted link targets in `total_bytes`, and expected an expired mount's checkpoint to outlast the retention.
- It refused conflict lists that also name an appended file, or the entries of a replaced directory.
- It refused a new directory that others had created, deleted and created again, and the deletion of one in which others had added a file and removed it again. Neither overwrites anything.
- It had no author for a generation whose client lost power and whose `log` entry was collected. The only possible attempt matched all later mounts, and the harness now reads `log` after each restart.
- Its reboot kept the kernel's boot ID, so six mounts gave `base_read_failed`, as after a killed device server. With a new boot ID, all 93 mounts of the last run committed.

Not covered: full disks, clock steps, damaged files, membership changes, upgrades, backup, `restore`, mount sockets, the Go and Python clients, modification times, `text` and `json` merges,
files that are open for writing, read timeouts, expired leases and workspaces above about 15 MB. The separate machines ran neither `run` under faults nor the copy backend.

### The repeat after the last fix

At 8b30306 the unchanged harness found no violation: 40,399 calls under 23 power losses and 15 partitions on nine machines, and 36,334 calls under 42 faults on one.
Its reviewer judged that waiting for a recovery (finding 2) accepts a violation of P2 and P5, since the directory is empty meanwhile. That case did not occur in the repeat, and is open.

## Fifth check: default mounts, cells and the gateway

A fifth model, which wrote none of the features, updated [the promises](promises.md), extended an earlier black-box harness, and read the code that is new since 53cc2b5. It wrote the six fixes below itself.
The harness is not in this repository. One script runs it in about 10 minutes: 220 s of faults on one cell of five nodes, the same on three cells of three, and the planted violations.

Each node has a network namespace, and each storage node an ext4 image. There are five executors, one with the copy backend, and two gateways behind HAProxy, which is both a TCP and an HTTP proxy.
The retention is 20 s and the lease 8 s. Sixteen clients use four workspaces of three tenants through the command line, and 18% of most calls have timeouts of 8 to 100 ms.
Nine in ten mounts are in the default mode, and the others lazy. The checker rebuilds every generation from the clients' own edits, and compares each result with that.

| fault | forms |
| --- | --- |
| killed | storage nodes, up to all; a whole cell; executors; one or both gateways, also after storage has their requests; a device server or its standby |
| paused | storage nodes, executors, one gateway |
| slowed | processors, disks, links |
| cut off | a zone, a minority, random links, one direction, lost replies, 12% of all packets |
| restarted | after a power loss of up to all storage nodes; with empty or older disks, also those of a bare majority's followers; an executor with another disk |
| beside those | the replacement of a storage node; a backup and its restore, with one cell; several faults at once |

| promise | check |
| --- | --- |
| P1, P2, P5, O2, O5, O11, W1 | Each mount, resumed checkpoint, `export` and `cat` equals its rebuilt generation, and is no older than an earlier result. No read fails. A mount that exits 75 leaves nothing. |
| P3, X1 to X10, W3, W9, W10 | No commit, `commit-files` or merge of a proposal or a fork overwrites a later change or ignores a precondition. Each conflict names a real change. |
| P4, W6 | Each generation has one request. All readers of `log` agree, and `watch` through the proxy gives each generation once, in order, with its changes. |
| C2, C3, C13, T21, T24, W4 | A call that exited 1, 3 or 75 never appears in `log`. The repeats of one request, through either gateway, make at most one generation, and return it. |
| X41 | No run with tracked reads is saved after a file that it read has changed. |
| CE2 to CE4, T18 | With a cell down, a restarted executor and gateway serve the others, and exit 75 for it. Listings are whole, and within the token's prefix. Forks into other cells are exact. |
| H1 to H4, N14, B1, R23 | No retained generation is refused, `verify` is clean, and a restored backup is exact. No call is `internal`, and no node exits by itself. |

### Results

The runs had 6 cores of a 32-core virtual machine, whose load average from other work was up to 450.

| commit | cells | seed | faults | calls (through a gateway) | generations | mounts (incomplete) | gateway stops | gateway commits repeated after 76 (already applied) | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 62d0086 | 1 | 101 | 22 | 4,982 (1,724) | 573 | 414 (38) | 11 | 47 (8) | 0 |
| 62d0086 | 3 | 101 | 20 | 3,831 (1,228) | 379 | 291 (34) | 13 | 32 (6) | 0 |
| 4842020 | 1 | 202 | 24 | 14,562 (7,951) | 1,221 | 870 (85) | 17 | 88 (10) | 0 |
| 4842020 | 3 | 202 | 26 | 6,574 (2,086) | 847 | 632 (50) | 15 | 52 (10) | 0 |
| 537b0b3 | 1 | 303 | 20 | 6,778 (2,131) | 838 | 598 (43) | 7 | 62 (8) | 0 |
| 537b0b3 | 3 | 303 | 21 | 7,101 (2,410) | 800 | 549 (48) | 15 | 65 (10) | 0 |
| f32e8f2 | 1 | 404 | 23 | 7,891 (2,591) | 977 | 702 (48) | 13 | 75 (17) | 0 |
| f32e8f2 | 3 | 404 | 24 | 6,144 (2,083) | 739 | 515 (42) | 13 | 55 (12) | 0 |

The last two rows are the repeat after the last fix, with the harness of the two before them. It took 597 s. Each run takes the faults in a random order until its time ends, and so can miss a few kinds.
The repeat killed no device server. The runs at 537b0b3, whose product code is the same, killed 24.

In the three-cell records of the last three commits, the checker reports each of 25 planted violations, among them a stale mount, a lost file, an overwrite, a gateway's request that is applied twice, a gap in a `watch` and a listing without one cell.
At first an ignored precondition was not reported. That plant took any commit with two attempts, which need not follow another session's commit, and now takes a session's first. No build with a deliberate bug was run.

The last column is the verdict of the corrected checker. It first reported three things that the manual states, and now accepts exactly those:

- `rebase --ours .` conflicts on a file that may have moved (X39).
- A fork's later merge ignores a change that others undid (E70).
- A clean-up outlasts `--timeout` (E74). The limit for `commit`, `mount` and `run` went from 5 to 7 s, and five calls in the runs above were between the two.

The first run at 4842020 waited for one read: the harness had replaced an executor's disk, and left its device server running. That server was killed from outside, and the harness now does so.
From the fourth row on, executors have `--sparse-pool`, fewer commits have large files, and device servers are killed.

Not covered: separate machines, full disks, clock steps, a reboot of an executor, upgrades, the restore of one of several cells, purges, the Python and TypeScript clients, and workspaces above about 15 MB.

### Findings

The runs under faults found nothing. These came from reading the code or from random scripts, and each was shown on the real programs.

| finding | state |
| --- | --- |
| [A replayed merge deleted a proposal that was never merged.](bugs/replayed-empty-merge-deleted-a-proposal.md) | fixed |
| [A stale read was saved after its file's move was committed.](bugs/committed-move-hid-a-stale-read.md) | fixed |
| [`commit-files` merged a directory that it replaced.](bugs/commit-files-merged-a-replaced-directory.md) | fixed |
| [The repeat of an applied merge was `not_found` once its fork was gone.](bugs/repeated-merge-missed-its-deleted-fork.md) | fixed |
| [A token stored content beyond its quota and its upload limit](bugs/uploads-exceeded-the-token-limit.md), through merges, and through commits that overwrite their own writes. | both fixed |
| [Tags count in no quota.](bugs/tags-count-in-no-quota.md) | open |

No call left its token's prefix or rights. The attempts used other tenants' checkpoint and workspace IDs, in the same cell and in another, a neighboring prefix, `..`, the cursors of listings,
each right alone, an operator's forks and renames across prefixes, and purges on both sides of those. Content that only a fork keeps, through 24 purged ancestors, still counts in the quota.

| random scripts, without faults | cases | result |
| --- | --- | --- |
| One edit is saved by a mount, `commit-files`, a proposal, a resumed checkpoint and a fork, beside another commit. | 450 | Proposals and checkpoints equal the mount. The other 51 differences involve a regenerable file that `commit-files` names, or a deleted directory or possible move in a fork, as the manual says. |
| Nine commits and rebases of a mount, against a mount that resumes a checkpoint at each step, or against a fork's merges. | 640, of which 240 collect at each step | Two forks differ, both as in E70. |
| Reads, links, moves, commits, rebases and checkpoints of a mount with tracked reads. | 360; 1,600 after the fix | 6 stale reads were saved before the fix. After it, all 2,074 commits with a stale read were refused. |
| Git commands, commits, rebases and checkpoints under `--profile agent`. | 600 | After 1,949 commits and merges, no line was lost, and `git fsck --full` passed. |
