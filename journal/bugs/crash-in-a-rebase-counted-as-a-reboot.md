# A crash during a rebase counted as a reboot

- **Symptom:** An executor was killed between recording a rebase and swapping the overlays. If it had no other writable overlay, the mount's commit was `base_damaged` after the restart.
- **Cause:** The start detached the replaced overlay before it opened the pool. That unmounted the pool, and a new superblock counts as a reboot.
- **Fix:** The start holds a clone of the replaced overlay until the pool is open. Before Linux 6.5, a crash between the swap's unmount and its mount still leaves the pool without a user.
- **Test:** `TestCrashDuringARebaseKeepsAReadStale` in `test/writeback`, which had passed `--accept-torn-files`.
