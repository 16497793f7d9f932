# One token could fill a gateway or storage, and block other tenants' downloads

- **Status:** closed. Found by a tester (a model), before any release had a gateway.

| symptom | cause | fix |
| --- | --- | --- |
| Under `--token-max-upload 20MB`, an archive of 1.4 MB put 300 MB on the gateway's disk. | The limit counted received bytes. | An upload counts at its unpacked size. An entry is in memory, so its bytes count eightfold: 2,000,000 entries with paths of 100 bytes fit the default. |
| A `commit-files` of 20 paths, each 2,000 directories deep, ran for 71 s after a request of 80 KB. | Implied directories were not counted, and each one looked up `CACHEDIR.TAG` in all its ancestors. | They count, and each is looked up once. Three such paths took 9.1 s before and 2.7 s after, in single runs on a loaded machine. |
| Four uploads of 15 MB that a quota refused left 57 MB on a storage node. | Packs are stored before the commit is judged, and stay for 10 minutes. | What an upload stored without making a generation counts against its token for that long. |
| Under a quota of 50 MB and a limit of 100 MB, twelve dry runs of a fork's merge left 180 MB on a storage node. A merge beyond the limit gave `limit_exceeded` in place of `busy`. | Only streams counted what they left unsaved. The merge's download took the token's `busy` for storage's, and counted each repeated chunk again. | A merge counts as a stream does, and ends its download at the first rejection. |
| Under the same limits, four `commit-files` that each wrote 70 MB and then overwrote that path left 256 MB. | An upload that made a generation counted as saved in full. | Only the packs that its last payload names count as saved. |
| By reading the code: stalled readers of one tenant can hold every export slot. | The slots were one pool. | A prefix gets a quarter of them. |

A check of the quota before the upload was considered for the third row. It misses a conflict and a replay with other content, which leave the same packs.

**Limits.** All counts are for each gateway. The default limit still admits about 290 paths of the greatest depth in one request, at about 1 s of processor time each, and that work ignores a cancellation.

**Tests.** `TestUploadCountsAtItsUnpackedSize`, `TestUnsavedUploadCountsAgainstItsToken`, `TestUnsavedMergeCountsAgainstItsToken`, `TestPutUploadsWhileItIsReceived`, `TestUnsavedUploadCountsUntilStorageHasDeletedIt`, `TestPrefixGetsAShareOfTheExports`, `TestMemoizeRegenerableLooksUpEachDirectoryOnce`.
