# A deleted workspace whose retention has ended cannot be purged

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** `delete WS`, wait for the retention, and `delete WS --purge`: `not_found`. Executors may still have the content in their caches, until they evict it.
- **Cause:** Storage has erased the workspace's record, and with it the ID by which executors know its content.
- **Rejected:** An erasure at every expiry would make each node truncate its log, and drop cached relatives, for every fork with a TTL. A full erasure for an unknown name would let a typing error empty every cache.
- **Suggested fix:** Keep the name, the ID and the root ID of an expired workspace for as long as a purge is recorded, and start a purge from those. That moves the limit, and does not remove it.
- **Test:** `TestExpiredWorkspaceStaysInTheCacheAndCannotBePurged` in `test/knownbugs`, as an expected failure.
