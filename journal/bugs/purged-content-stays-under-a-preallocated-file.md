# Purged content stayed under another run's preallocated file

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `remaining` was empty, and `grep` found the secret in the pool's file.
- **Cause:** `FITRIM` discards only free blocks. Btrfs had given the secret's blocks to a preallocated extent, and never wrote them.
- **Fix:** The [eraser](../pool-without-relocation.md) keeps only tree blocks and written content.
- **Cost:** A purge pauses writes briefly.
- **Test:** `TestErasureCoversPreallocatedBlocks`.
