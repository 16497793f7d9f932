# Two new files of one name merged under `text` if one was empty

- **Found by** an independent tester (a model).
- **Symptom.** Two runs did `touch claim`, and both `commit --merge text` exited 0 (X13).
- **Cause.** An absent ancestor was passed as empty content, so the creation of an empty file had no hunk.
- **Fix.** `mergeContent` refuses it. An empty file that both sides may have moved still merges.
- **Cost.** Two runs that both add an empty `__init__.py` conflict, as they do for other equal files.
- **Test.** `TestTwoNewFilesConflictIfOneIsEmpty`.
