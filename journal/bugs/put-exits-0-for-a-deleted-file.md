# `put` exited 0 for a file that was deleted

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Under a merge rule, `put` of the base's content reported nothing after another commit had deleted or rewritten the file.
- **Cause:** An unchanged file that may merge had no precondition, and was listed only if the commit wrote something.
- **Fix:** The call reads the head's entries of such files. A deleted one conflicts, and any other changed one is in `merged_paths`.
- **Cost:** One read, if a sent file that may merge is unchanged.
- **Test:** `TestPutOfAMergeableFileReportsWhatBecameOfIt`.
