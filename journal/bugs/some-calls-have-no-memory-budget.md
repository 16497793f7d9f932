# Some calls had no budget of memory

- **Status:** fixed.
- **Found by:** a developer (a model), by measuring and reading.
- **Symptom:** The kernel killed an executor at its cgroup's limit of 512 MB (R25, Z11).
- **Cause:** A running commit takes about 1.8 kB for each change, a `zstd` upload its window, and a call its manifest, all under no budget.
- **Fix:** Each has [a budget](../request-budgets.md#commits-manifests-and-archives).

| on one executor, at once; one run each | before | after: resident peak, and time |
| --- | --- | --- |
| 100 commits of 5,000 files | killed | 530 MB with the executable's pages, 16 s |
| 12 archives with a window of 128 MiB | killed | 442 MB, 3 s |
| 32 exports of 150,000 entries, whose readers stall for 10 s | killed | 375 MB, 28 s |

- **The rest:** Mounts, watches, one call above its budget, and the sum of all budgets still had no bound. Under 512 MiB, the import of 1,990,000 entries and the mount of 700,000 each killed the executor.
  They are now [admitted by the measured heap](../request-budgets.md#the-measured-heap).
- **Tests:** `TestLargeCommitsWaitForMemoryAndSmallOnesDoNot`, `TestManifestsCountUntilTheirCallsEnd`, `TestArchivesWaitForTheirTenantsShare`, `TestWindowOfEachZstdFrameIsChargedBeforeItsContentIsRead`,
  `TestWorkBeyondTheMemoryLimitIsRejected`, `TestFullHeapDelaysNewMountsAndNoCommit`, and those of `internal/platform/memorylimit`.
