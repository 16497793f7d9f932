# `cleanup` unmounted a new mount, or that of a live run

**Found by** two independent testers (models).

**Symptom.** A mount that replaced an old one at the same path during a `cleanup` was removed. So was the mount of a run that had no file open in it.

**Cause.** `cleanup` listed once, and then unmounted by path. A run held nothing in its mount.

**Fix.** The unmount names the mount's ID. A run already renews a TTL, which `cleanup` respects; one with `--ttl 0` still has no such protection.

**Cost.** None.

**Test.** `TestCleanupSparesAMountThatReplacedTheListedOne` and `TestCleanupSparesALiveRun`.
