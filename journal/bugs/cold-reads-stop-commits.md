# On-demand reads stopped all commits

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** 48 cold runs on links of 100 Mbit/s caused 4 to 22 elections in 30 s, and another workspace saved no commit for up to 26 s.
- **Cause:** The link pacer exempted every read that a run waits for, and the first 64 KiB of every other response. They filled the link's queue, and Raft's heartbeats waited in it.
- **Fix:** Every response is paced beyond 4 KiB, in three classes with fixed shares. There is now no election, and the longest gap between commits is 0.4 s. See [link-pacing.md](../link-pacing.md#every-response-is-paced).
- **Cost:** On saturated links the reads get about two thirds of their rate. After a leader's death a follower can pause them for up to 1 s.
- **Tests:** `TestSmallResponsesOfEveryClassArePaced`, `TestOptionalBytesAreRefusedOnASaturatedLink`.
