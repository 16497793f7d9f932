# Lines of a template's multi-line string count as keys

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** A YAML or TOML file does not parse, as a template does not. Each side adds a line like `echo Step: a`, or `A=1` in TOML, to one multi-line string, and one commits with `--merge`.
- **Symptom:** The commit exits 3 for "a duplicated key". Nothing is lost.
- **Cause:** [The parsers for templates](merged-template-has-a-duplicated-key.md) match each line alone, and know neither block scalars nor triple quotes.
- **Proposed fix:** Skip the lines that are indented below a key whose value starts with `|` or `>`, and those between triple quotes.
- **Test:** `TestLinesOfATemplateStringCountAsKeys` in `internal/executor/merge/textmerge`, an expected failure.
