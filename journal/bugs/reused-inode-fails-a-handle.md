# A reused inode number failed the check of a deleted segment

**Fixed.** `TestFreedSegmentIsIntactWhileItsInodeNumberIsReused` failed in 19 of 20 runs without the fix.

After a restart, the cache opens a deleted segment by its file handle, to learn whether a surviving mount still reads it.
`ESTALE` means that the inode was freed. Any other error made the mount unverifiable, which refuses its commit.
`TestDamageNeverReachesANewPin` once got `ENOMEM` there, on a machine with free memory.

ext4 gives a freed inode number to the next new file. While it creates that file, `iget_locked` returns no inode for the
number, and ext4 reports that as `ENOMEM`. The call is now repeated, and the next attempt gets `ESTALE`. Treating `ENOMEM`
as `ESTALE` would be shorter, but a real shortage of memory would then pass a damaged segment.
