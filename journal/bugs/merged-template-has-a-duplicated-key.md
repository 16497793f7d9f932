# A merged template has a duplicated key

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [the check for duplicated keys](merged-yaml-does-not-load.md). A tester, also a model, saw it in YAML files.
- **Trigger:** Two runs add the same key at different lines of a `.yaml`, `.json` or `.toml` file that does not parse, such as a Helm template, and one commits with `--merge`.
- **Symptom:** The commit exits 0, and the file has the key twice.
- **Cause:** `checkFormat` skips a file if neither the base nor a side parses. The merge is then that of any text, as in Git.
- **Left to try:** A conflict for every such file, which would end the merging of templates. Nothing has been tried.
- **Test:** `TestMergeOfATemplateDuplicatesAKey` in `test/knownbugs`, as an expected failure.
