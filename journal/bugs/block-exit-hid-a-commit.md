# The end of a Python `with` block raised after its commit

- **Status:** fixed.
- **Found by:** a lead in the list of known bugs, which the tests below reproduce.
- **Symptom:** After a successful commit, a failed unmount raised a `retryable` error without a sign of that commit, so a caller could repeat the block. A lost reply to an applied unmount raised `OutcomeUnknownError`.
- **Cause:** The block raised the unmount's error as it was.
- **Fix:** After a lost reply, the block lists the mounts, and raises nothing if its own is gone. Any other failure is still raised, because the mount may have later changes. It has `committed_generation`, and is not `retryable`.
- **Not covered:** A commit through `client.commit(path)` or another process, which the block does not see.
- **Cost:** One more call after a lost reply.
- **Test:** `clients/python/tests/test_block_exit.py`.
