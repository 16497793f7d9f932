# An executor without root committed a permission that it had added

- **Found by** an independent tester (a model).
- **Symptom.** A file denied reading. After a power loss, the mode that a capture had given it was committed. A `chmod` of the run during a capture was undone. `rebase --live` was `permission_denied` below a directory without search permission.
- **Cause.** The record of the added permission was not synced. The old mode was written back unconditionally, after the whole file was hashed. The check for open files added no permission.
- **Fix.** The record, the restored mode and the record's removal are each synced. A mode is restored only if it is still the changed one, and a file's before it is read. The check for open files opens paths as a commit does.
- **Rejected.** Restoring a file's mode directly after `open` is too early: the fanotify check for writers needs the read permission.
- **Cost.** Four syncs for each open of an entry that denies access, only without root. A commit of 500 such files took 9.7 s, against 0.37 s, in one run on a loaded machine.
- **Replaced.** [No capture changes a mode](capture-undoes-a-chmod.md) any more.
- **Tests.** `internal/executor/snapshot/permissions_test.go`.
