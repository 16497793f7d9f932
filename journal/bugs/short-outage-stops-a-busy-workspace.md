# A short outage stopped a busy workspace

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** After a pause of 8 s, a cell at 18% of its link fell from 25 saved runs a second to about one, and had not recovered after 120 s.
- **Cause:** Each waiting mount carried its own difference from the generation that was cached when it began, and got it again after each timeout. The total grew with the square of the backlog.
- **Fix:** One mount of a workspace on an executor asks for a large difference. The others, and every repeat, get at most 32 KiB, and otherwise share a read. The backlog is now gone within 10 s. See [overload.md](../overload.md#waiting-adds-no-cost).
- **Cost:** A concurrent mount that lacks more than 64 changes takes another round trip.
- **Tests:** `TestConcurrentWarmMountsShareOneDifference`.
