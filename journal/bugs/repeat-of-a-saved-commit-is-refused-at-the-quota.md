# The repeat of a saved commit was refused at the quota

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A staged commit reached the quota and lost its reply. Its repeat exited 1.
- **Cause:** Its stage was judged before any command had carried the key.
- **Fix:** [One exit](../one-exit.md) looks the key up after every refusal.
- **Cost:** One read for each keyed refusal.
- **Test:** `TestRepeatOfAStagedCommitIsReplayedAtTheQuota`.
