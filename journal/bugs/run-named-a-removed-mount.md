# A successful `run` reported a removed mount as `kept_path`

- **Found by** an independent tester (a model).
- **Symptom.** Another process discarded the first execution's mount during the rerun. `run` exited 0 with that path as `kept_path`.
- **Cause.** Go's `Run` took `not_found` for a failed unmount.
- **Fix.** After `not_found` it lists the mounts, as Python's does, and names the mount unless its ID is known to be absent.
- **Cost.** One more call for each unmount that gives `not_found`.
- **Second fix.** A failed run named its kept mount without a check. The call that removes its TTL now names its ID, and `not_found` clears `kept_path`, in both clients.
- **Test.** `TestClientDistinguishesEndedMounts` in `test/writeback`.
