# The first admission by heap rejected and admitted the wrong work

- **Status:** fixed, apart from [stalled watches](stalled-watches-delay-other-calls.md). No release had it.
- **Found by:** a tester, which is a model, on executors of 512 MiB. [request-budgets.md](../request-budgets.md#the-measured-heap) has the design.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| 16 stalled watches made mounts `busy`. | Each held a reservation during its send. | Sends have a budget of their own. | `TestStalledWatchHoldsItsTenantsShareOnlyBriefly` |
| 18 copies of 80,000 files could neither commit nor unmount. | Mounts left 5% of the limit for scans. | Mounts stop at 60%, and a copy needs room for its scan. | `TestFullHeapDelaysNewMountsAndNoCommit`, `TestWorkBeyondTheMemoryLimitIsRejected` |
| 24 unrelated forks of an empty workspace killed the executor. | A sibling's manifest was subtracted from the estimate. | An unread difference reserves up to 64 MiB, and is charged once it is known. | `TestForkOfEqualSizeCountsAsALargeLoadUnlessItIsEqual` |

- **Not covered:** Forks of one root that lack memory wait in turn, for 30 s each.
