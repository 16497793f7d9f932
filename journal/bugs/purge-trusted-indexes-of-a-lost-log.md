# After `declare-lost`, a purge reported an empty `remaining` while a cache had the content

- **Found by:** an independent tester (a model). The developer (a model) who fixed it found the second and third cause.
- **Symptom:** An executor was down during the override. `remaining` became empty, and its segment still had the secret (Q4, Q5).
- **Cause:** Storage uses log indexes and generation numbers again after a loss.
  1. The executor's `erased-index` was that of a lost purge, so `ListPurges` skipped the later purges below it, and storage counted them as erased.
  2. An erasure kept the newest cached manifest if its number was not purged, although it was a lost generation with the secret. It also did not wait for a mount of such a generation.
  3. The session compared the index of a renewal with that of a lost pin, so `mounts` did not report that mount as expired. Its observed index, also from the lost log, released no later pin.
- **Fix:** The erased index, the request and the reported progress carry the fence index. Under another fence, storage lists the purges since the next fence again, and credits no progress.
  For a purge after a fence, an erasure keeps only pinned manifests, and waits for the expired mounts of its root. The session marks a mount as expired without log indexes, and a new fence resets the observed index.
- **Rejected:** Erasing every cache at a fence. After a loss, a cache may have the last copy of a file.
- **Failed attempt:** The first fix listed every recorded purge again. An independent tester (a model) showed that the override then erased such a last copy, without any new purge.
- **Cost:** After an override or a restore, each purge drops the workspace from the caches, and an executor of release 9f07e9e stays in `remaining` until it is upgraded.
  No purge reaches [a workspace whose creation was lost](lost-workspace-cannot-be-purged.md).
- **Test:** `TestPurgeAfterAnOverrideIgnoresTheErasedIndexOfTheLostLog` and `TestPurgeAfterAnOverrideErasesLostGenerations` in `test/purge`.
