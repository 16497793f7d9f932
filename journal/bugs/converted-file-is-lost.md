# A file that is converted into an output, and then deleted, is lost

- **Status:** fixed for compressed files and archives. Open for any other conversion, for which no fix is possible without refusing ordinary work.
- **Found by:** a tester, which is a model, as one case of [an archived file](archived-file-is-saved-as-a-deletion.md).
- **Trigger:** With `dist/` regenerable, a run does `gzip -c a > dist/a.gz; rm a`, and another commit comes first. An excluded path needs no other commit.
- **Symptom:** The commit exits 0, saves the deletion, and lists `dist/` under `skipped`. The head has the content at no path. Earlier generations have `a` for the retention.
- **Cause:** No rename and no equal content connect the two files, so this is what a build beside a deletion looks like.
- **Fix:** An archive that contains a deleted source is its copy, for [the check of targets](../move-targets.md#archives), which has the other options and the cost.
- **Still open:** An edited or re-encoded copy, and an archive that has another name and is not decoded.
  `commit --path` has the same limit. Without path rules there is no record of renames, so an edited file that got a new inode, as from a rebase or `sed -i`, and is then moved, counts as such a copy. The mount keeps it.
- **Test:** `TestArchiveOfADeletedSourceIsSavedOrRefused` in `test/writeback`, and `archives_test.go` in `internal/executor/changeset`. `TestFileThatWasConvertedIntoAnOutputIsLost` in `test/knownbugs` is an expected failure, with `base64`.

## No rule covers every conversion

Compare `encrypt a > P; rm a` with `cat a > /dev/null; head -c 99 /dev/urandom > P; rm a`, where `P` is left out. They have the same trees, times, reads and writes, so every rule treats them alike.
The second is ordinary work: a job reads a note, deletes it, and writes a log or a build. It must be saved at once, with the deletion.

| rule for a deleted source whose content the commit lacks | result for the ordinary job |
| --- | --- |
| Refuse if anything is left out. | A prototype did that, and a job that builds exited 3 after `git rm`, `git mv` or a deleted note. Exempting what Git retains still refuses the note. |
| Keep the source. | The deleted note returns, and two jobs consume one task. |
| Save `P` if it is excluded. | A deletion publishes every excluded file, such as `.env`. |
| Save `P` if it is regenerable, as a required file. | Two jobs that build both write `dist/bundle.js`, so the one that deletes a note conflicts. |
| The same, but upstream's version of `P` wins. | The conversion is still lost if upstream wrote `P`. Otherwise the head gets files of two builds in one directory, or a private branch's build beside the workspace's sources, and a program that runs them without a rebuild is wrong. |

Only the first row was run. So a commit acts only on a proof that `P` has the content: a rename, an inode, equal bytes, or bytes that it can decode.
