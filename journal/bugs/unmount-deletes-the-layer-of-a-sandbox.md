# A copy was deleted under a sandbox that had it as a layer

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** With a relative `lowerdir`, or one through a link, `unmount` and `rebase` exited 0 on the copy backend, and the sandbox listed nothing.
- **Cause:** The check compared the option's text with the mount's path.
- **Fix:** It resolves links, and takes a relative layer for the mount if it names the mount's last components and then an existing path.
  The kernel does not say to which directory a layer was relative, so one that was mounted from inside the copy is still missed.
- **Cost:** An unrelated overlay with such a relative layer makes the copy `busy`.
- **Test:** `TestCopyIsBusyAsALayerWithAnIndirectPath`.
