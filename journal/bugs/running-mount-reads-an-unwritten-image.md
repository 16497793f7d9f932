# A mount read zeros from an image that the disk had lost

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The writeback of a mount's EROFS image failed, and its pages were evicted. The run read zeros, and its commit exited 0.
- **Cause:** Only a new mount checked the image's descriptor, which was closed while overlays still read the file. Nothing checked the wrappers' image or the converted Git indexes.
- **Fix:** Each of these files is written back at once, in the background, through the one descriptor that owns its errors. A failure is stored as the data loss of each mount that reads it, and a capture waits for the result.
  Syncing before the mount returns would also cover an executor that is killed during that very writeback, but would add the write of up to 80 MB to a cold mount.
- **Cost:** Small images that used to be deleted before their writeback now reach the disk.
- **Test:** `TestMountOfAnUnwrittenImageCannotCommit`.
