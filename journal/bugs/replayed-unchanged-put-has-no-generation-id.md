# The repeat of an unchanged put had no generation ID

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its result could not be the next base.
- **Cause:** Storage records only a number for a commit without changes.
- **Fix:** The executor adds the ID that it knows, or reads it.
- **Cost:** None.
- **Test:** `TestRepeatReturnsTheFirstResultInAnyState`.
