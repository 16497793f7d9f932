# The repeat of a saved fork merge was refused

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The fork had changed since, and the check of its moves said that nothing was committed.
- **Cause:** That check preceded the key's lookup.
- **Fix:** [One exit](../one-exit.md) looks the key up after every refusal.
- **Cost:** One read for each keyed refusal.
- **Test:** `TestRepeatReturnsTheFirstResultInAnyState`.
