# Many long reads stalled a cell

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** One token sends its limit of 128 calls of `log --path` or `diff` on a workspace of 40,000 files. Or 500 watches resume from different generations, before a commit of 12,000 files.
- **Symptom:** Up to 14 elections, and another namespace saved nothing for up to 41 s (R24).
- **Cause:** Each read was bounded, but not their number, so the log's goroutines waited for a processor. A read also went on after its caller had left and repeated it.
- **Fix:** A view counts its steps. After each few milliseconds, a read waits for one of the slots that half of the cores give, in turn with other namespaces, and ends if its call has.
  A poll of more than 128 changes waits for its namespace's one slot, and is `busy` after 2 s, before its client would time out.
- **A failed version:** With turns alone, 126 of 128 differences timed out together. A read now queues behind earlier long ones from its 16th slice on, and all 128 succeed.
- **Tests:** `TestOnlyLongReadsNeedASlotOfTheirNamespace` and `TestWatchesOfANamespaceReadOneLargePageAtATime`.
