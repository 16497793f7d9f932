# `log` lacks a commit that is applied later

- **Status:** closed: the claim that `log` is final (C21) was wrong, and is withdrawn. The documented way to ask is final.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** Its executor died while the request was still in the network, or returns and is told to commit again.
- **Cause:** A read of the log does not use up the key (C21).
- **Why no read can be final:** Storage cannot tell a lost executor from one that is cut off, and the repeat of a commit that exited 76 must be applied when that executor returns (C3, C6).
  If `log` refused every absent key for good, any reader of the log would fail the commits that are pending at that moment. So a final answer must name the key, and be a write.
- **The final answer:** `snapws run WS --request-id KEY -- true` returns the key's result, or takes the key. A second command for the same write was not added.
  A rerun with the same key needs no question.
- **Considered, not built:** For a request in transit alone, the leader could make each keyed commit that was issued before the last read of the log prove that its sender lives.
  That would send every `log` to the leader, and a commit that waited for its turn would lose it. The returned executor would remain.
- **Test:** `TestRunWithTheKeyOfAPendingCommitGivesAFinalAnswer` in `test/writeback` has the final answer.

## Review

A model that did not write the code checked the argument. **It holds.** `log` is right at the time of the call. A final answer must prevent the commit, so it is a write, and that write exists.
