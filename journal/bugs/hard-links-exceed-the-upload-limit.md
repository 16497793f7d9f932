# Hard links exceeded the upload limit

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** An archive whose hard links unpack to 10 GB passed a token's limit of 100 MB.
- **Cause:** A hard link added nothing to the unpacked size.
- **Fix:** It counts at its target's size.
- **Cost:** None.
- **Tests:** `TestHardLinkCountsAtTheSizeOfItsTarget`.
