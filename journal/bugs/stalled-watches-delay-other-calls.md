# Watches whose readers stall delay other watches and mounts

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** On an executor of 512 MiB, 40 watches of a commit of 80,000 files have clients that do not read. Or 256 such watches start one after another.
- **Symptom:** In the first case, other watches report no large generation until those clients leave. That is a regression of [the admission by heap](../request-budgets.md#the-measured-heap).
  In the second, the heap reaches 356 MB and new mounts are `busy`. Without that admission the executor was killed. Nothing is lost.
- **Cause:** A blocked send has no timeout, and retains its decoded generation and its encoding. So it either holds the budget of watches or fills the heap.
- **Tried:** Holding the budget throughout stopped the other watches. Releasing it after 2 s kept mounts out. It is now released only while the heap is below 35% of the limit.
- **Proposed fix:** End a watch as `busy` when its send has made no progress for 30 s and another call waits for its memory.
- **Test:** `TestStalledWatchDelaysAnotherOnALargeHeap` in `internal/executor/workspaceapi`, an expected failure.
