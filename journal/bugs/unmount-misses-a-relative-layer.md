# A copy is deleted under an overlay that named it from inside

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [the fix for indirect layers](unmount-deletes-the-layer-of-a-sandbox.md).
- **Trigger:** A sandbox mounts an overlay with `lowerdir=d` while its working directory is in a copy mount, and then leaves that directory.
- **Symptom:** `unmount` and `rebase` are not `busy` (M22), and the sandbox loses the layer's files. No saved or uncommitted change is lost.
- **Cause:** The kernel shows the option's text, and not the directory to which it was relative. A copy has no superblock of its own whose references could be counted.
  By the code, an overlay mount has the same gap [without the BPF program](unmount-misses-an-overlay-layer.md).
- **Test:** `TestCopyIsUnmountedUnderALayerThatWasNamedFromInsideIt` in `internal/executor/snapshot/backends`, as an expected failure.
