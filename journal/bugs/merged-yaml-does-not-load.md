# A merge committed YAML that did not load

**Found by** an independent tester (a model). Two PyYAML dumps each added an anchor `&id001`, and PyYAML refused the merged file. With a `%YAML 1.2` directive, a duplicated key was committed.

**Cause.** The check counted only duplicated keys. Its parser refuses every version but 1.1, so both sides counted as malformed, which turns the check off.

**Fix.** A newly duplicated anchor conflicts, and the check reads any `%YAML 1.x` directive as 1.1.

**Cost.** Such merges conflict.

**Not covered.** The check compares numbers, so a new duplicate passes if one side removed another. It is still off for valid files that Go's parsers refuse:
YAML with the escape `\/`, and TOML with an integer above 2^63. No fix was tried.

**Tests.** `TestMergeKeepsTheFormat` in `internal/executor/textmerge`. `TestMergeDuplicatesAKeyWhileAnotherDuplicateIsRemoved` in `test/knownbugs` shows the first open case, as an expected failure.
