# A merge committed YAML that did not load

**Found by** an independent tester (a model). Two PyYAML dumps each added an anchor `&id001`, and PyYAML refused the merged file. With a `%YAML 1.2` directive, a duplicated key was committed.

**Cause.** The check counted only duplicated keys. Its parser refuses every version but 1.1, so both sides counted as malformed, which turns the check off.

**Fix.** A newly duplicated anchor conflicts, and the check reads any `%YAML 1.x` directive as 1.1.

**Cost.** Such merges conflict.

**Second fix.** The check compared total counts, so a new duplicate passed if one side removed another. It now counts by key, and subtracts the duplicates that a side removed from the base.
Keys are compared by name and not by path, since a renamed parent or a shifted array index would make an old duplicate look new.
The check was also off for files that only Go's parsers refuse. It now substitutes YAML's escapes of a slash or a surrogate, and TOML's numbers beyond 64 bits, in the text that it parses.
That costs a parse of the base if the result has duplicates, and a regular expression's pass over TOML (not measured).

**Third fix.** An independent tester (a model) merged the keys `true` and `True`, `null` and `~`, and `1` and `0x1`, which were compared only by their text. A key that is no string is now also compared by its value,
with the booleans of YAML 1.1, and an alias by its anchor's scalar. So `on` conflicts with a new `yes`, which only PyYAML and other loaders of 1.1 take for one key.
The same tester turned the TOML check off with `1.5e1_000`, whose exponent is now substituted too.

**Fourth fix.** Keys that are sequences or mappings are compared by a digest of their values, and integers at any size and in base 60. As in Python, `true` equals `1`, and `-0.0` equals `0`.

**Not covered.** An integer of over 1,024 characters is compared only by its text. A file that never parsed has [a simpler check](merged-template-has-a-duplicated-key.md).

**Tests.** `TestMergeKeepsTheFormat` and `TestMergeComparesYAMLKeysByValue` in `internal/executor/textmerge`, and `TestMergeRefusesANewDuplicateBesideARemovedOne` in `test/writeback`.
