# A merged template has a duplicated key

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [the check for duplicated keys](merged-yaml-does-not-load.md). A tester, also a model, saw it in YAML files.
- **Trigger:** Two runs add the same key at different lines of a `.yaml`, `.json` or `.toml` file that does not parse, such as a Helm template, and one commits with `--merge`.
- **Symptom:** The commit exits 0, and the file has the key twice.
- **Cause:** `checkFormat` skipped a file if neither the base nor a side parses.
- **Fix:** Such a file gets a parser that accepts anything, and counts keys by their mapping: by indentation in YAML, by braces in JSON, and by table in TOML. The rule for new duplicates is unchanged.
  A conflict for every such file would have ended the merging of templates. Comparing keys without their mapping would refuse two jobs that each add a `name:` to a list.
- **Cost:** One key in two branches of a condition conflicts, if each side adds one.
- **Not covered:** Keys that are equal only after rendering.
- **Test:** `TestMergeRejectsADuplicatedKeyOfATemplate` in `internal/executor/merge/textmerge`.
