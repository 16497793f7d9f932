# `watch` skipped the generations that replaced lost ones

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A `watch` that had printed generation 6 ran through `declare-lost`. It printed nothing for the new generations 3 to 6, and went on with 7.
- **Cause:** Its only position is a generation number, and an override uses those again.
- **Fix:** A watch reads the fence index first, and each poll names it. A higher one ends the watch with `base_expired`.
- **Failed attempt:** The first fix took the fence index from the guessed leader's status. An independent tester (a model) showed that an emptied node of a restored cluster gave 0, which ended the watch falsely. The read is now linearizable.
- **Regression:** That read asked any node, and a follower of release 9f07e9e reports no fence index. The tester showed false losses during the rolling upgrade of a restored cluster.
  The read now goes to the leader. If an earlier build answers, polls name no fence index, and the watch asks again after each poll. An override until then is not detected, as in that release.
- **Cost:** One more request at the start. An override ends every watch, also if it lost nothing. A new `watch --after N` [needs a generation ID to tell that its caller saw a lost generation N](lost-generation-number-is-accepted.md).
- **Test:** `TestWatchEndsAtAnOverride` and `TestWatchTakesNoFenceIndexFromAnEmptyNode` in `test/backup`, and `TestStatusOfAVersion2BuildGivesNoFenceIndex` in `internal/cluster/storageclient`.
