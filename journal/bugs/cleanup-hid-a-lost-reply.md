# `cleanup` exited 0 after a lost reply

- **Status:** fixed.
- **Found by:** a reading of the code, and then a test.
- **Symptom:** The reply to one of its unmounts was lost. `cleanup` exited 0, and listed the removed mount under `kept` with the code `outcome_unknown` (M30).
- **Cause:** The clients took every error of an unmount for a refusal. The executor uses the same code when it keeps a mount for an unreported commit.
- **Fix:** An `outcome_unknown` that is not the executor's ends the cleanup with that error, which names the mount. The result for the preceding mounts comes with it.
- **Cost:** The remaining mounts wait for the repeat.
- **Test:** `TestCleanupExits76AfterALostReply` in `test/writeback`, and `test_cleanup_raises_after_a_lost_reply`.
