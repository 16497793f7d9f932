# A read of one layer counted as a read of another

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** About one tracked mount in 250 conflicted on a file that its run had never opened.
- **Cause:** The upper bits of an inode number, in which xino names the layer, were dropped. Two images can share the lower bits.
- **Fix:** A new mount examines a few files of each layer, and so learns its bits. Computing them would copy the kernel's formula, which depends on the padding mounts too.
- **Cost:** One `stat` for each layer of a tracked mount.
- **Test:** `TestPathLookupTellsLayersWithEqualNumbersApart`.
