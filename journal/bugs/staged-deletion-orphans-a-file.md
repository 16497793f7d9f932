# A staged commit deleted a directory under an acknowledged commit

- **Found by** an independent tester (a model).
- **Symptom.** A small commit created `d/` and `d/x` while a large one that deletes `d` was being published. Both exited 0, and the head had `d/x` without `d`. Mounts hid the file.
- **Cause.** Storage merged the small commit's creation of `d` with an earlier one and wrote no row, so it never met the staged tombstone. The parent check of `d/x` then trusted the
  commit's own entry. A `restore` that changes only the time of `d` and adds `d/x` had the same gap.
- **Fix.** At format version 2 a merged creation writes a row (`state/overlap.go`), and the parent check of a direct commit always reads the staged row. Version 1 applies entries as the release did,
  so the fault is possible until every storage node is upgraded.
- **Existing damage.** An executor refuses such a manifest with `base_damaged`. `snapws restore` of that generation commits it with the missing directories. A mount that already shows it
  recovers, and does not take the entries that it lacks for deletions. A fork counts the inherited children of a directory that only it has.
- **Cost** (not measured). One row for each merged creation; one more seek for each changed file of a fork; one walk of a manifest when an executor first uses it; `restore` reads its source's manifest.
- **Tests.** `TestDirectCommitAfterEachBatchOfAStageMatchesTheModel`, `testdata/scripts/stages.txt`, `TestForkOfAnInvalidGenerationCanBeRepaired`, `TestRepairOrphansKeepsEveryEntry`,
  `TestInvalidGenerationOfTheReleaseIsRefusedAndRestored`.
