# One deletion exempted any amount of metadata from a quota

**Cause.** Every commit that reduced the number of entries passed. One that deleted a file could also rewrite each link target and mode of the workspace, and be repeated for each file.

**Fix.** Beyond the overshoot, such a commit may add four times the bytes of its tombstones, and 4 KiB for its generation record.

**Not covered.** Deleting files one at a time can still add 4 KiB for each.

**Test.** `TestCommitsOfMetadataHaveABoundedOvershoot` in `internal/storage/state`.
