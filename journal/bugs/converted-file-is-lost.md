# A file that is converted into an output, and then deleted, is lost

- **Status:** fixed for compressed files and archives. Open for any other conversion, for which no fix is possible without refusing ordinary work.
- **Found by:** a tester, which is a model, as one case of [an archived file](archived-file-is-saved-as-a-deletion.md).
- **Trigger:** With `dist/` regenerable, a run does `gzip -c a > dist/a.gz; rm a`, and another commit comes first. An excluded path needs no other commit.
- **Symptom:** The commit exits 0, saves the deletion, and lists `dist/` under `skipped`. The head has the content at no path. Earlier generations have `a` for the retention.
- **Cause:** No rename and no equal content connect the two files, so this is what a build beside a deletion looks like.
- **Fix:** An archive that contains a deleted source is its copy, for [the check of targets](../move-targets.md#archives), which has the other options and the cost.
- **Still open:** An edited or re-encoded copy, and an archive that has another name and is not decoded. `encrypt a > logs/x; rm a` and `head -c 99 /dev/urandom > logs/x; rm a` leave the same kind of tree,
  and an agent reads a note before it deletes it. So the first can be refused only with the second. A prototype did that, and a job that builds then exited 3 after `git rm`, `git mv` or a deleted note.
- **Test:** `TestArchiveOfADeletedSourceIsSavedOrRefused` in `test/writeback`, and `archives_test.go` in `internal/executor/changeset`. `TestFileThatWasConvertedIntoAnOutputIsLost` in `test/knownbugs` is an expected failure, with `base64`.
