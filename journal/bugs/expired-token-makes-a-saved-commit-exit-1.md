# The repeat of a saved commit exited 1 after its token had expired

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The manual said to repeat until the exit code is neither 75 nor 76, and that exit 1 commits nothing. The commit was saved.
- **Cause:** A token is checked before the request is read, so the server cannot know the earlier outcome.
- **Fix:** Each refusal of a token says that it decides no earlier call, and the manual excepts `permission_denied` from that rule.
- **Rejected:** `outcome_unknown` or `unavailable` for an expired token. Callers repeat those forever. Answering the repeat would let an expired token read results.
- **Cost:** None.
- **Test:** `TestResults/gateway/token` in `test/conformance`.
