# A stale build output looks current

**Found by** the developers (models), in a review of their own work.

## Fixed: `commit --path` saved an output without its source

**Symptom.** A run changed `main.c`, built `main.o`, and committed only `main.o`. Later runs took it for current beside the old `main.c`.

**Cause.** Outputs were compared only with other commits' changes, not with the mount's own uncommitted ones.

**Fix.** Such a commit saves its outputs with the time in 1980, and lists them under `skipped`, if it leaves a change of a prerequisite uncommitted. For regenerable and compiled files every source counts.

**Cost.** Those outputs are built once more. The commit classifies the changes that it leaves; not measured.

**Test.** `TestOutputCommittedWithoutItsInputIsStale` in `test/writeback`.

## A limit: an undeclared output

**Trigger.** A script's output is committed beside another run's change of its input.

**No fix is possible from what snapws sees.** Take a base with files `x` and `y`. Run A reads both and writes `x`. Run B then reads both and writes `y`. They commit in that order.

- If a script makes `y` from `x`, B built from the old `x`, and the head must have `x` newer than `y`.
- If a script makes `x` from `y`, A built from the old `y`, and the head must have `y` newer than `x`.

The script may be outside the workspace, and the editing run may have read the output in a search. The two histories then have equal trees, times, reads and writes, and need opposite times.
Equal times satisfy neither, because `make` and `test input -nt output` take a tie for current. Only a refusal is right for both, and it would refuse every two runs that edit different files,
which is the service's purpose. A caller can ask for it with `--require-unchanged`, or name the output with `config --regenerable`. [Three weaker rules](../modification-times.md) fail likewise.

**Test.** `TestUndeclaredOutputOfAnOldInputLooksCurrent` in `test/knownbugs`, as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds.** The two histories are equal in everything that a file system reports, also with tracked reads, and need opposite times.
