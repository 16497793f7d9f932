# A `put` of the content of a lost file was acknowledged and unreadable

- **Found by:** an independent tester (a model).
- **Symptom:** `declare-lost`, or the restore of a salvaged backup, had lost a file. A `put` of a good copy exited 0, and `cat` of its path failed.
  Commits, checkpoints and `commit --to-fork` did the same, and a rebase dropped a good copy that equalled the head's lost file.
- **Cause:** The executor omits the chunks that a pinned generation references, and nothing checked that storage still had them.
  [`CheckNoLostPack`](fork-shares-a-lost-pack.md) skipped the lost part of a salvaged pack.
- **Fix:** Storage reports that it was restored or has lost members. Each put, commit, merge, rebase and checkpoint then asks `ListLostChunks` about the chunks
  that its local files share with the workspace, and first uploads the lost ones through a stage that it never publishes. That repairs every path with that content.
  A fork's collection keeps such a chunk while an inherited row needs it, and `commit --to-fork` inherits no lost part. No log entry is applied differently.
- **Rejected:** A refusal by the leader. It sees neither a checkpoint's references nor a write that equals the base's file.
- **Cost** (not measured), for good in a cluster that was restored or has lost members: each of those calls scans the manifest in memory, and makes a linearizable read for the shared chunks
  that its mount has not confirmed yet, also for a commit without changes. A fork's full collection scans its inherited rows.
  If a node of an earlier release gets that read, all of its chunks are uploaded.
- **Not covered:** `fork`, `restore` and the rename of an uncached file supply no bytes, so a lost file stays lost. A corrupt pack whose loss was never recorded counts as present while its index loads.
  Executors and storage nodes of earlier releases keep the bug.
- **Test:** `TestWriteOfLostContentIsReadable` in `test/backup`.
