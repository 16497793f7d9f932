# A commit saved nothing after an empty one that exited 76

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A keyed commit without changes timed out. The run wrote a file, and a plain `commit` exited 0 with `replayed: true` and did not save it.
- **Cause:** The empty commit took its key outside the commit protocol. The next commit inherited the key, and took the mount's own result for another mount's.
- **Fix:** [One exit](../one-exit.md): the key is taken by a pending attempt, so its result becomes the mount's outcome.
- **Cost:** One more synced write for a keyed commit without changes.
- **Test:** `TestCommitAfterAnInterruptedEmptyCommitSavesItsChanges`, which crashes the executor at each effect.
