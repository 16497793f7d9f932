# A checkpoint from after a power loss could not be resumed on an overlay

- **Found by** an independent tester (a model).
- **Symptom.** A run committed a file and then changed it back to the content of its base, and the file looked torn after a power loss. `mount --checkpoint` of a later checkpoint exited 75 (CP3, CP9).
- **Cause.** `MarkTornFiles` marks by inode, and the resumed overlay had no file of its own at that path.
- **Fix.** The overlay copies each of `Spec.TornPaths` up before it is published. A mark by path would not follow a rename.
  The first version of this fix gave such a file the time of the resume, because the kernel sets it when it copies the data of a metacopy file. A model found that in a review, and the time is now set again.
- **Cost.** Such a file counts against the size limit, as it did in the original mount.
- **Test.** `TestCheckpointResumesATornFileThatEqualsItsBase` and `TestResumedTornFileKeepsItsModificationTime` in `test/fault`.
