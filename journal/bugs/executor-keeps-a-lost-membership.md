# After `declare-lost`, a running executor ignored later memberships

- **Found by:** an independent tester (a model).
- **Symptom:** `cluster status` kept showing the lost members. When the survivor stopped, every call exited 75 although two added nodes were ready.
- **Cause:** The client orders statuses by log index and term. The survivor had lagged, so its log used both again.
- **Fix:** A status carries the fence index, and the client forgets its positions when that rises. That covers the list of revocations too.
- **Cost:** None. Format version 1 has no fence, and an executor of an earlier release ignores it: restart those.
- **Test:** `TestStatusAfterAFenceReplacesOneOfTheLostHistory`.
