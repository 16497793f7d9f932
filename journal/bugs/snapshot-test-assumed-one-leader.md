# The test of resumed snapshots assumed one leader

**Found by** CI runs on a loaded machine: `TestSnapshotResumesAndHoldsBackTruncation` saw a table count of 1 for 3, or two opened downloads for one, in 2 of 12 runs.

**Cause,** from the code; the failing runs kept no log of elections. The test refused the fourth table, so the follower took offer after offer. After an election the next offer comes from another node,
and the follower rightly starts again there. The final check compared only the last leader with the source, which misses a leadership that went away and came back.

**Rejected.** Resuming from the former leader. Only the leader's own session holds back the truncation of the log that follows, so the finished download could be useless,
and a dead former leader would delay the recovery.

**Fix.** The test holds the fourth request until the follower is killed, so no offer interferes. It then requires, in every run, that no node is asked for two downloads in a row.
Without an election that is the earlier check, exactly one download.
An independent review (by a model) found that this no longer covered a resume without a restart, so one later request is refused too.

**Cost.** None for the product.
