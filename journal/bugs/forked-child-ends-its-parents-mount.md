# The exit of a forked child ended its parent's mount

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A child that left Python's `run` or a `with` block through `SystemExit` unmounted the mount, and with `discard_on_failure` discarded it.
- **Cause:** The child unwinds the same frames as its parent would.
- **Fix:** An exception in another process than the one that mounted ends no mount.
- **Cost:** If the child has taken over the run, as a daemon does, the TTL ends its mount after an exception.
- **Test:** `test_exit_of_a_forked_child_ends_no_mount`.
