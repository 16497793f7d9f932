# A run that reads every file is slower than in release 53cc2b5

- **Status:** fixed.
- **Found by:** the developers (models), in the benchmark on separate machines.
- **Symptom:** Mounting and reading take 7.1 to 8.9 s for each GB when cold, against 3.9 to 4.6 s.
- **Cause:** A mount that began incomplete read every byte through a loop device, also after its download, and later mounts shared its layer. [cold-targets.md](../cold-targets.md#the-tail-moved-from-light-runs-to-full-reads) has the measurements.
- **Fix:** The kernel reads each chunk that has arrived [from its segment](../chunk-redirects.md), and a scan [reuses its pages](../page-cache.md#dropping-the-images-copy).
- **Test:** `TestWrittenChunksBypassTheirVirtualFiles`, `TestMountAfterTheDownloadReadsNoWrapper` and `TestScanLeavesOneCopyOfLargeFiles`. `snapws bench` reports the time.
