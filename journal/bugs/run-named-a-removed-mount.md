# A successful `run` reported a removed mount as `kept_path`

- **Found by** an independent tester (a model).
- **Symptom.** Another process discarded the first execution's mount during the rerun. `run` exited 0 with that path as `kept_path`.
- **Cause.** Go's `Run` took `not_found` for a failed unmount.
- **Fix.** After `not_found` it lists the mounts, as Python's does, and names the mount unless its ID is known to be absent.
- **Cost.** One more call for each unmount that gives `not_found`.
- **Limits.** A failed run names the mount that it leaves in place without checking whether another process has discarded it.
- **Test.** `TestClientDistinguishesEndedMounts` in `test/writeback`. Its last case shows that limit, as an expected failure.
