# A slow upload outlasted its receipts

- **Found by:** the developers (models), from the code. It was reproduced with a simulated clock, not over a slow link.
- **Symptom:** An upload of up to 512 MiB whose first pack was stored ten minutes before its last was refused as `upload_expired`, and so was each repetition.
- **Cause:** Receipts reach the log only when the whole part is uploaded, and nothing renewed them.
- **Fix:** An upload has the holders confirm its stored packs once a minute.
- **Cost** (not measured): One small request a minute for each stored replica of an upload that runs that long.
- **Test:** `TestUploadOutlastsTheGracePeriodOfItsFirstPack`.
