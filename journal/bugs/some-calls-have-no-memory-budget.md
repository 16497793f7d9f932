# Some calls had no budget of memory

- **Status:** fixed for commits, imports, archives and the manifests of calls. Open for what mounts hold, and for watches.
- **Found by:** a developer (a model), by measuring and reading.
- **Symptom:** The kernel killed an executor at its cgroup's limit of 512 MB (R25, Z11).
- **Cause:** A running commit takes about 1.8 kB for each change, a `zstd` upload its window, and a call its manifest, all under no budget.
- **Fix:** Each has [a budget](../request-budgets.md#commits-manifests-and-archives).

| on one executor, at once; one run each | before | after: resident peak, and time |
| --- | --- | --- |
| 100 commits of 5,000 files | killed | 530 MB with the executable's pages, 16 s |
| 12 archives with a window of 128 MiB | killed | 442 MB, 3 s |
| 32 exports of 150,000 entries, whose readers stall for 10 s | killed | 375 MB, 28 s |

- **Still open:** The 100 mounts of the first row held 380 MB before their commits. A mount's manifest and the hashes of its changed files have no budget, and a run cannot be made to wait for one. Nor have the changes of one generation in a watch.
- **Tests:** `TestLargeCommitsWaitForMemoryAndSmallOnesDoNot`, `TestManifestsCountUntilTheirCallsEnd`, `TestArchivesWaitForTheirTenantsShare` and `TestWindowOfEachZstdFrameIsChargedBeforeItsContentIsRead`. The open part has none.
