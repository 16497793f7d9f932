# `run --discard-on-failure` said that the discarded mount keeps its changes

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After a conflict or a fence, the error listed ways to save a mount that was gone.
- **Cause:** The client returned the executor's message unchanged.
- **Fix:** Go and Python cut that advice, and say that the mount was discarded. They find it by its words, which also works for an executor of an earlier release.
- **Cost:** Advice in new words would stay, before that sentence.
- **Test:** `TestRuns` in `test/conformance`.
