# One glob precondition stopped a cell

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** A `put` with a glob of 987 bytes, beside 8,000 paths of 3.5 kB, stopped every tenant. A restart applied the entry again.
- **Cause:** Apply counted one step for each path, and a match costs the product of both lengths: 42 ms. The executor, the reservation queue and path rules had the same mistake, and so did the search for a link above a deep path.
- **Fix:** From format version 5, apply charges the steps of each match. Before it, the leader refuses such a commit, and an entry that is in the log keeps its result but matches each directory once. Each namespace has a budget in the log. See [request-budgets.md](../request-budgets.md).
- **Cost:** A glob beyond the budget covers its whole directory. The leader evaluates the globs of a commit twice.
- **Tests:** `TestApplyChargesTheMatchesOfAGlob`, `TestCostlyGlobOfVersion4MatchesEachDirectoryOnce`, `TestCostlyGlobIsNotProposedBeforeVersion5`, `TestNamespaceHasBoundedApplyCostInTheLog`, `TestMatchAgreesWithEarlierReleases`, `TestMatchesOfATicketAreBounded`, `TestDeepAbsentPreconditionReadsFewAncestors`.
