# Concurrent membership changes deadlocked

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** After two joins and a removal, the removal finished first, and the zone rule refused both promotions for ever.
- **Cause:** Nothing looked for a pending change, and changes finished in the order of the members.
- **Fix:** A second change is `busy`, unless it removes a dead node, or adds one while a full disk or a dead voter holds up the first, or the zone rule blocks the first. Promotions come before removals.
- **Failed attempt:** a join was first allowed beside a dead joining node. An independent tester (a model) showed that the zone rule then counts the dead one, and that the stuck join made every other change `busy`.
- **Cost:** Scripts that start several changes at once must repeat them.
- **Tests:** `TestSecondChangeIsBusyUnlessItRemovesADeadMember`, `TestSecondMembershipChangeIsRefused`, `TestJoinThatTheZoneRuleBlocksCanBeBalancedOrUndone`, `TestJoinWaitsForTheRemovalOfADeadJoiningMember`.
