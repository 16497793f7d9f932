# Mounts and rebases fail with `no_space` in a cache that has room

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount that is rebased often fills a small cache with dead segments.
- **Cause:** `Pin.Attach` pins every current segment (K5, K6).
- **Suggested fix:** Pin only the segments that the tree uses.
- **Test:** `TestRebasedMountPinsDeadSegments` in `test/knownbugs`, as an expected failure.
