# A file that is converted into an output, and then deleted, is lost

- **Status:** open.
- **Found by:** a tester, which is a model, as one case of [an archived file](archived-file-is-saved-as-a-deletion.md). The other cases are fixed.
- **Trigger:** With `dist/` regenerable, a run does `gzip -c a > dist/a.gz; rm a`, and another commit comes first. A copy that is edited before its source is deleted is the same case.
- **Symptom:** The commit exits 0, saves the deletion, and lists `dist/` under `skipped`. The head has the content at no path. Earlier generations have `a` for the retention.
- **Cause:** No rename and no equal content connect the two files, so this is what a build beside a deletion looks like.
- **Failed attempt:** A prototype refused every deletion beside an omission. A job that builds then exited 3 after `git rm`, `git mv` or a deleted note. [move-targets.md](../move-targets.md) has the rule that was chosen.
- **Test:** `TestFileThatWasConvertedIntoAnOutputIsLost` in `test/knownbugs`, as an expected failure.
