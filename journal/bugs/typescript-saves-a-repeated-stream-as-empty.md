# One reader for two paths saved the second as an empty file

- **Status:** fixed.
- **Found by:** an independent tester (a model), in TypeScript. Go and Python had it too.
- **Symptom:** The commit succeeded.
- **Cause:** TypeScript checked for a used stream before it had read any, and the others did not check.
- **Fix:** All three refuse it. Go still takes one seekable `*os.File` twice, because each path reads its own section.
- **Cost:** None.
- **Test:** `testContents` in `test/conformance`.
