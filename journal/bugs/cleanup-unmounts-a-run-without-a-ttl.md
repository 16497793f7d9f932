# `cleanup` unmounts the mount of a live run

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A `run --ttl 0` is older than `--older-than`, has no changes, and has no file or working directory in its mount.
- **Cause:** Without a TTL, nothing tells the executor that the run lives (M30).
- **Suggested fix:** Let `run` keep a descriptor of the mount's root open until it commits.
- **Test:** `TestCleanupUnmountsALiveRunWithoutATTL` in `test/knownbugs`, as an expected failure.
