# A partial merge of a proposal conflicts with the previous one

- **Status:** open. Release 6d97976 refused every second merge.
- **Found by:** a tester, which is a model.
- **Trigger:** Two calls of `merge --checkpoint ID --path` name different paths. The run has a tracked read of the first path, or replaced the directory of both. Or the first saves a deletion, and the second must merge a text file.
- **Symptom:** The second exits 3, where a resumed mount's commit succeeds. If the first saved only a time, the second is `superseded`. After the merge of a move's target, that of its source needs `--omit TARGET`. Nothing is lost.
- **Cause:** [A later merge](rest-of-a-partly-merged-proposal-is-superseded.md) takes only the epoch and the new directories from the previous ones, so their files count as another commit's.
- **Left to try:** Counting those files as saved, as the merge of a fork does. It must then tell verbatim files from merged ones.
- **Test:** `TestPartialMergesOfAReplacedDirectoryConflict` in `test/knownbugs`, as an expected failure.
