# A mount read zeros from an image that the disk had lost

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The writeback of a mount's EROFS image failed, and its pages were evicted. The run read zeros, and its commit exited 0.
- **Cause:** Only a new mount checked the image's descriptor, which was closed while overlays still read the file. Nothing checked the wrappers' image or the converted Git indexes.
- **Fix:** A mount holds the one descriptor of each such file, and checks it before each capture. After 25 s, or at an orderly stop, it writes them back, and stores a failure as its data loss.
  If the executor was killed before that, the next one calls `syncfs` on the data directory, and takes a failure for the loss of those mounts.
- **Failed attempt:** Writing each image back at once. A warm run's image used to be deleted before it got any block. On a quiet machine, parallel warm runs fell from 316 to 359 a second to 168 to 213,
  and the p99 of sequential ones rose from 27 ms to between 62 and 101 ms.
- **Cost:** One descriptor for each new image, for 25 s. After a kill, the mounts of its last 25 s wait for that sync, and another program's unreported write error makes them `base_damaged`.
- **Test:** `TestMountOfAnUnwrittenImageCannotCommit`.
