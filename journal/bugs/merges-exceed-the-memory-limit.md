# Merges within their budget got the executor killed

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** At a limit of 512 MB, the sixth to tenth union merge of a 20 MB file ended the executor. Without a limit, 150 appenders to 5 MB got 692 `busy`, and one merge of 60 MiB of short lines took 3.5 GiB.
- **Cause:** The run's version of a merged file was one value in two Pebble databases, whose batches, flushes and compactions each copied it. Merges that waited for their reservation held their files, and later ones were refused. A comparison's own memory was in no budget.
- **Fix:** The mount store splits values above 1 MiB. Large merges wait for their memory before they read. A comparison is charged for its lines and values. See [request-budgets.md](../request-budgets.md).
- **Cost:** Format version 3 of the mount store. A file whose merge needs more than 4 GiB, or half of the memory limit, conflicts.
- **Tests:** `TestLargeContentIsStoredInPieces`, `TestPiecesFixtureOpens`, `TestLargeMergesTakeTurnsAndLeaveRoomForSmallOnes`, `TestMergeIsChargedForItsLinesBeforeItSplitsThem`.
