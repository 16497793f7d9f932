# `cleanup` omitted a copy whose directory was removed or moved

- **Found by** an independent tester (a model).
- **Symptom.** `cleanup` listed such a mount neither as unmounted nor as kept, although it stayed and made `delete` busy (M30).
- **Cause.** The Go and Python clients took every `not_found` for a mount that had ended. A moved or removed directory gives that code too (M17).
- **Fix.** After `not_found` they list the mounts again, and omit the mount only if its ID is absent.
- **Cost.** One more call for each unmount that gives `not_found`.
- **Test.** `TestClientDistinguishesEndedMounts` in `test/writeback`, and `test_cleanup_lists_a_moved_mount` in `clients/python/tests`.
