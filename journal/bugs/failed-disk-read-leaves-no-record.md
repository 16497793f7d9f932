# A mount commits after the disk has failed one of its reads

- **Status:** fixed for a segment that stays unreadable on Btrfs. Open on other file systems, for an error that does not repeat, and for a layer's image.
- **Found by:** a tester, which is a model.
- **Symptom:** With one corrupt sector under a cache on Btrfs, `cat input/* | cat >output` got `EIO` and wrote 9 of 10 MiB. The commit succeeded (I3), and a new mount got the same `EIO`.
- **Cause:** Only the device server recorded failed reads. The kernel reads complete segments without it.
- **Fix:** Btrfs counts failed and corrupt reads in sysfs. A commit hashes its mount's segments if that count has changed since the mount began, or since the last check. The commit is then `base_damaged`, and a new mount fetches the content again.
  A mount that ends without a commit leaves that hash to the background or the next mount. Without that, a tester's runs that failed on the `EIO` all met it again.
- **Cost:** On Btrfs, one listing and one read of sysfs for each mount and commit. After an error anywhere on that file system, each workspace that was mounted is hashed once, and again after each restart until `btrfs device stats --reset`.
- **First version:** Each new count made every segment suspect, at mounts too. A tester showed that 14 errors a second in an unrelated file then exhausted the four attempts of `Segment.check`,
  and made healthy mounts `base_damaged`. Now one pass that began after the count was read is enough (`TestContinualReadErrorsOfOtherFilesDamageNoSegment`).
- **Still open:** ext4 and XFS count no failed read of a file's data. A `fanotify` group with `FAN_FS_ERROR` was not tried: it would miss the time in which the executor is down.
- **Tests:** `TestCorruptionBelowABtrfsCacheFailsTheReadsOfARunningMount` and `TestReadErrorMakesTheNextCheckHashTheSegments`. `TestCommitFollowsAFailedReadOfAnExt4Cache` is an expected failure.
