# A merge committed YAML that did not load

**Found by** an independent tester (a model). Two PyYAML dumps each added an anchor `&id001`, and PyYAML refused the merged file. With a `%YAML 1.2` directive, a duplicated key was committed.

**Cause.** The check counted only duplicated keys. Its parser refuses every version but 1.1, so both sides counted as malformed, which turns the check off.

**Fix.** A newly duplicated anchor conflicts, and the check reads any `%YAML 1.x` directive as 1.1.

**Cost.** Such merges conflict.

**Test.** `TestMergeKeepsTheFormat` in `internal/executor/textmerge`.
