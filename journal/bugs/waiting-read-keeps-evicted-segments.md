# One waiting read keeps the evicted segments of every workspace

- **Status:** fixed. The hold of an inherited overlay, and a mount that an executor of 6d97976 hands over, still wait for every read.
- **Found by:** a tester, which is a model.
- **Symptom:** While one cell was down and a read waited for it, each cold run of the other cell left 40 MiB on the disk, beside a cache of 200 MB. From run 19 on, every mount was `no_space`.
- **Cause:** The device server closed an ended mount only after all reads that waited in any file.
- **Fix:** A [hold](killed-executor-waits-for-its-readahead.md) names the virtual files of its layer, and waits only for their reads.
- **Test:** `TestPendingReadDelaysOnlyTheHoldsOfItsFile` in `internal/executor/device`.
