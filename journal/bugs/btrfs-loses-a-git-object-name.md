# On Btrfs, a power loss removed an uncommitted Git object despite `core.fsync=all`

- **Status:** not a bug of snapws. It repeats without it.
- **Found by:** an independent tester (a model), on a copy. Its 18 controls outside a mount kept their objects.
- **Symptom:** After `git add` and a power loss, one object has only its `tmp_obj_*` name. It is missing before the executor starts.
- **Cause:** Git 2.39 syncs the temporary file, links it to its name, and never syncs the directory. The name usually survives all the same, unless a Btrfs transaction commits while Git writes the object and none follows.
  In a copy, 10 of 10 power losses with a transaction during the Git command lost one object, each right after a rebase. None of 26 without a transaction did.
- **Control:** On a plain Btrfs without snapws, one `sync -f` during a `git add` of 300 files lost one object in 6 of 6 power losses. None was lost without the `sync`, or on ext4 or XFS (6 each). Linux 7.3.
- **How to avoid it:** Commit the mount, which syncs its changed directories, or run `sync -f .` after Git.
