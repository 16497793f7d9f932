# Known bugs

[docs/known-issues.md](../docs/known-issues.md) lists every open bug, and links to its file in [bugs/](bugs/), which has the cause, the attempts and the test.
That directory also has the fixed bugs, which show where to look for more. IDs such as P1 are those of [promises.md](promises.md), whose last section lists the limits that the documents state.

## Limits of fixes

The fixed bugs' files name what each fix does not cover. These cases break no promise, are beyond the fault model, or are known only from the code:

- `--replayed-changes=skip` [refuses a checkpointed directory](bugs/checkpointed-directory-failed-a-resumed-run.md) that the key's first commit saved, if a later commit deleted or changed it.
- A [superseded result](bugs/empty-commit-reported-a-superseded-result.md) stays while a third request is open.
- `mounts` and `unmount --discard` [describe a lost commit's unreported result](bugs/repeat-reported-a-lost-commit.md) until the next commit or rebase.
- After a loss and the end of a mount's pin, [a repeat](bugs/repeat-reported-a-lost-commit.md) counts a collected commit and an expired key as lost.
- A mount whose newest generation [was collected before a loss](bugs/collected-commit-is-reported-as-possibly-lost.md) is `history_lost`.
- With `--accept-pipe`, `put` [saves the partial output](bugs/group-signal-truncates-a-put.md) of a producer that fails.
- Python's timeout [does not interrupt one blocked `read`](bugs/python-put-outlasts-its-timeout.md) of an upload's input other than a pipe.
- An upload whose input ends up to 1 s before its timeout [can be `unavailable`](bugs/python-put-outlasts-its-timeout.md) with healthy storage.
- An ended Python mount or `KeepRenewed` [still acts on the next mount at its path](bugs/block-exit-unmounted-a-successor.md) under an earlier release's executor. Under any, its lock can delay that mount's cleanup and expiry for a minute.
- A majority that returns without its logs [continues without the override](bugs/empty-majority-is-not-fenced.md) (E5).
- A rebase on a private branch [exits 3](../docs/git.md#private-checkouts) once the workspace's branch has a new commit.
- A `git switch` that deletes a directory and creates it again makes it a replaced one, so two jobs that add untracked files there conflict.
- `git switch --orphan` removes `.gitignore`, so the job's outputs are saved, and can conflict.
- `check` [passes a named path that was changed and changed back](bugs/check-passes-a-directory-conflict.md), which `--require-unchanged` refuses.
- `commit --path` that merges a file exits 3 on an unselected file that both sides deleted.
- `diff --checkpoint` [shows a merged file of a Git directory as added](bugs/proposal-diff-omits-a-change.md).
- A run with an expired token [can lose its mount](bugs/expired-token-unmounts-a-running-run.md) if it cannot open the mount's parent directory.
- An executor of 6d97976 [ignores the `--save` paths of a failed run](bugs/failed-run-deletes-the-output-that-it-must-save.md), and sends no ID [against a rollback](bugs/earlier-mount-overwrites-a-commit-after-a-rollback.md).
- Before format version 5, a keyed `restore` that fails twice [can return a generation with another time](bugs/restore-keeps-a-concurrent-modification-time.md).
- A repeat [lists only 1,024 dropped times](bugs/skipped-omits-yielded-times.md).
- Costly `track_reads` globs [take unbounded time](request-budgets.md#what-is-not-bounded) for their mount.
- An executor that is paused or cut off while every storage node is replaced [needs a new `members.json`](bugs/executors-miss-a-quick-replacement.md) (E13).
- A `--lazy` mount that starts [while the device server is paused](bugs/paused-device-server-stalls-mounts.md) can delay a download of its workspace.
- After an executor's disk is lost, a mount point [denies access](bugs/mount-point-stays-closed.md) until the next mount there.
- The causes of [a slow `gc` on full disks](bugs/collection-fills-full-disks.md) are removed, but the symptom did not repeat before or after that.
- A `KeyboardInterrupt` in the instructions that return from Python's `run` [has no `committed_generation`](bugs/interrupted-run-hid-its-commit.md).
- The failed unmount of a Python `with` block [has no `committed_generation`](bugs/block-exit-hid-a-commit.md) for a commit through `client.commit(path)` or another process.
- The removal of a node that died while joining a leaving survivor [waits if it has the only copy of a pack](bugs/dead-joining-member-beside-a-leaving-survivor.md). Restart it, or run `declare-lost` for it.
- If a second `declare-lost` loses a purge, later backups [lack a lost pack's purged chunks](bugs/new-backup-kept-purged-content.md), and do not list that pack as lost.

## Leads

Nobody has reproduced these on the current code. Most come from reading it, and some were seen once.

Mounts:

- A live rebase renames into a mounted overlay's upper directory, which the kernel calls undefined. [A review and a test](live-rebase.md#changing-the-files) found no wrong result.
- A lazy mount that had been read completely gave `EIO` once, after executor kills, an expired lease and collection.
- Lazy mounts that had been read completely once stayed `complete: false` for 15 s after an executor was killed.
- A mount in a full pool once failed to recover with an error of a Btrfs `ioctl`, and recovered later.
- An executor was once not ready for 120 s after a fault. Its log was not kept.

Commits and checkpoints:

- A rerun's commit is admitted on all of its paths, so it can cost the holder of another path a third execution (X20).
- On 6d97976, after an expired lease, `rebase --merge union` conflicted on a file that the mount had committed before, because the common ancestor was collected.
- Jobs conflicted once on `node_modules` below another ignored directory.
- After one failed `Put`, Go may refuse a `tar.Reader` or a reset `bufio.Reader` that has new content.
- After a lease expired, a resumed mount's rebase once said that another mount had committed its change, although none had.
- Kept copies whose unmount had timed out once kept their TTL.

Storage and operations:

- Receipts are not authenticated, so an executor that forges one may keep nodes `recovering` until its workspace is deleted and collected.
- The fault suite stalled once under heavy load after a stop, a power loss and a pause; its logs were not kept.
- A duplicated identity that starts within 5 s of an election can release pins once.
- An executor whose data directory's device number changes, and changes back within seconds, counts as duplicated for 30 s.
- One `cluster add` took 23 s after `declare-lost`.
- The memory that an accepted commit of 16 MB takes is unmeasured.

[earlier-findings.md](earlier-findings.md) has a verdict on each older caveat and loosened test.

Not tried: real S3, clock steps against the check for torn files, and ext4 without a journal.
