# A leader's saturated link paused commits

- **Status:** mostly fixed. The longest pause in an overload fell from 10 s to 2.4 s.
- **Found by:** a developer (a model), in two trials of [the fix for overload](overload-lowers-the-rate.md).
- **Trigger:** Twice a cell's capacity is offered, and the storage nodes' links are the limit. They had 50 Mbit/s.
- **Symptom:** The worst 10 s had 35 to 39% of the mean rate. Another namespace's commits paused for up to 10 s, and the backlog took minutes to clear (R24).
- **Cause:** Inline content crosses the leader's link once for each follower, in streams that cannot be paced, and every commit waited behind 2 MiB of it. An attempt that timed out sent its content again.
  The first analysis blamed the executors' downloads, but the same bytes in packs caused no overload.
- **Fix:** While its streams have a backlog, the leader has the executors [put content in packs](../link-pacing.md#content-leaves-a-congested-log).
- **Cost:** Meanwhile, a commit of more than 4 KiB takes an upload, and an executor runs four uploads at a time. Executors of release 6d97976 ignore the signal.
- **Still open:** Only each executor bounds its uploads, and only while the log is congested. So very many uploads to slow links can still lose so many packets that the leader changes.
- **Tests:** `TestLogIsCongestedAfterABacklogToMostFollowers`, `TestContentBypassesACongestedLog` and `TestMemoryLimitAndCongestionBoundTheNumberOfSmallUploads`. The rest has none, because its symptom is a rate.
