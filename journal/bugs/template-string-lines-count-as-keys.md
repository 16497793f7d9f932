# Lines of a template's multi-line string counted as keys

- **Status:** fixed. No release has it.
- **Found by:** a tester, which is a model.
- **Trigger:** A YAML or TOML file does not parse, as a template does not. Each side adds a line like `echo Step: a`, or `A=1` in TOML, to one multi-line string, and one commits with `--merge`.
- **Symptom:** The commit exits 3 for "a duplicated key". Nothing is lost.
- **Cause:** [The parsers for templates](merged-template-has-a-duplicated-key.md) match each line alone, and know neither block scalars nor triple quotes.
- **Fix:** The YAML parser skips the lines that are indented below the header of a block scalar. The TOML parser first joins the lines of each multi-line string.
- **Test:** `TestLinesOfATemplateStringAreNoKeys` in `internal/executor/merge/textmerge`. It also requires a conflict for the keys that follow such a string.
