# A truncated file counts against the size limit with its former size

- **Status:** open. Release 53cc2b5 had no pool, and did not have it.
- **Found by:** two testers, which are models.
- **Trigger:** A run preallocates or syncs a large file, and then truncates it to more than 0 bytes, or punches holes in it. Logs and vacuumed SQLite databases do that.
- **Symptom:** Writes get `EDQUOT` far below the limit (Q7): under 50 MB, beside two files of 3 bytes that once had 20 MB. Nothing is lost.
- **Cause:** Btrfs retains an extent, of up to 128 MiB, while any byte of it is referenced, and its quota counts extents.
- **Left to try:** Near the limit, defragment such files, or raise the quota by the difference. Neither has been tried.
- **Test:** `TestTruncatedFilesCountAgainstTheSizeLimit` in `test/knownbugs`, as an expected failure.
