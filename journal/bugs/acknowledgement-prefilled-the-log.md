# A commit's acknowledgement wrote 256 KiB of zeros

**Found by** CI: `TestAppendToALargeFileMovesOneChunk` counted 1.18 MB of writes, and allows 1 MB.

**Failed attempt.** I took it for the lazy mount's background download, and made that mount complete. The count stayed the same to within 2 kB, so it was no race. That change is undone.

**Cause,** from `strace`. The mount store extends its log with zeros at the first small sync past its end. The new acknowledgement of a result is such a sync, after each large pending commit.

**Fix.** The four syncs after a large batch write no zeros. **Cost.** Those syncs also persist the log's size. Not measured.

**Test.** The same one, unchanged.
