# A leader's saturated link paused commits

- **Status:** mostly fixed. The longest pause in an overload of 50 Mbit/s fell from 10 s to under 1 s.
- **Found by:** a developer (a model), in two trials of [the fix for overload](overload-lowers-the-rate.md).
- **Trigger:** Twice a cell's capacity is offered, and the storage nodes' links are the limit. They had 50 Mbit/s.
- **Symptom:** The worst 10 s had 35 to 39% of the mean rate. Another namespace's commits paused for up to 10 s, and the backlog took minutes to clear (R24).
- **Cause:** Inline content crosses the leader's link once for each follower, in streams that cannot be paced, and every commit waited behind 2 MiB of it. An attempt that timed out sent its content again.
  The first analysis blamed the executors' downloads, but the same bytes in packs caused no overload.
- **Fix:** While its streams have a backlog, the leader has the executors [put content in packs](../link-pacing.md#content-leaves-a-congested-log).
- **Cost:** Meanwhile, a commit of more than 4 KiB takes an upload, and an executor runs four uploads at a time. Executors of release 6d97976 ignore the signal.
- **A second fix:** With 30 executors the same load still caused gaps of up to 18 s, and elections. [The receiving node now admits uploads](../link-pacing.md#the-receiver-admits-uploads), at the cost of a round trip for each above 16 KiB.
- **Still open:** Inline commits are not admitted by the leader, so their first burst precedes the signal. On 25 Mbit/s, two of three trials had an election and a gap of 3.4 s; they predate the last change of the signal.
  An upload of up to 4 MiB that finds every node's queue full is `busy` after its retries.
- **Tests:** `TestLogIsCongestedAfterABacklogToMostFollowers`, `TestContentBypassesACongestedLog`, `TestAnnouncedBodiesStartAtThePacedRate`,
  `TestUploadsThatQueueAfterAPauseCongestTheLog`, `TestLogCongestionOutlastsAnElection` and `TestMemoryLimitAndCongestionBoundTheNumberOfSmallUploads`. The rest has none, because its symptom is a rate.
