# Idle images fill an XFS disk

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** On XFS, the image of 4,000 small files took 206 MiB, against 32 on ext4. After 20 such workspaces had been mounted and unmounted, a disk of 4 GiB was full, and every mount was `no_space`.
- **Cause:** An image is sparse, and each of its writes extended the file. XFS allocates ahead of such a write, and the next one left those blocks inside the file. The layer cache bounds its images by an estimate of 4 KiB an entry.
- **Fix:** `Image.Write` sets the size first. The same case then mounted all 30 workspaces, with 32 MiB for each.
- **Test:** `TestIndependentReadersAcceptAnImage` fails if a write extends the file.
