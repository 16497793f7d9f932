# Collection of a source destroyed a file that its fork wrote after a loss

- **Found by:** an independent tester (a model), in the [repair of lost content](put-of-lost-content-is-unreadable.md).
- **Symptom:** `declare-lost` lost a fork's own file. A good copy was written to the source, and then to the fork. Once the source's copy was deleted and collected, the fork's was unreadable.
- **Cause:** `ListLostChunks` counted every copy in a base, also one that no pinned generation references, so the fork uploaded nothing.
- **Fix:** It searches packs and inline chunks only in the layers up to the first that has a lost pack (`ListRetainedCopies`).
- **Rejected:** Searching only the fork would upload the inherited files of intact forks too. Scanning the pinned manifests would cost a full scan for each request.
- **Cost** (not measured): while a layer has a lost pack, a write also uploads, once, its local copies of intact chunks of later layers.
- **Test:** `TestForkWithLostPackReliesOnNoCopyInItsBase` in `internal/storage/state`.
- **Further cost:** Before format version 3, a fork with a lost pack can also refuse a commit of unrelated files as `unavailable`, because its intact inherited chunks count as lost. An independent tester (a model) saw that in 4 of 4 runs.
