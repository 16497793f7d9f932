# `gc` never ended on disks that stayed full

- **Status:** fixed.
- **Found by:** a model, which paused random nodes for up to 2 s during `TestCollectionFreesFullDisksWhosePacksAreHalfLive`.
- **Symptom:** The call had not returned after seven minutes, the last of them under one leader, although it had freed all garbage within ten seconds. Each node logged "compaction requires 2 nodes with free space".
- **Cause:** On full disks a pass rewrites only sparse packs, in the reserve. An election interrupted one, so the next pass also planned to merge the small packs that the first had written.
  That frees nothing and found no space. `Collect` reported the failure as `unavailable`, and the executor repeated the call without end. Inline chunks on full disks had the same effect, without any election.
- **Fix:** Such a pass still fails, so an automatic one repeats its work later. `Collect` counts it as complete, and goes on to delete the files.
- **Remaining:** If even the reserve has no room for a sparse pack, `gc` still repeats until its `--timeout`.
- **Test:** `TestCollectSucceedsOnFullDisksWithNothingToFree`.
