# A new mount inherited an old writeback error of the pool

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** One run's write failed, and its mount was discarded. A mount that began 12 s later, on a healthy disk, was `base_damaged` for good.
- **Cause:** A descriptor's first `syncfs` reports an error that nobody has seen, of any age. New mounts consumed such an error only outside the pool.
- **Fix:** They do so in the pool too, unless it was synced in the last 10 s. Only `syncfs` consumes the error, so a mount within that time can still inherit it.
  At first that sync hid the error from a mount that was not recovered yet, which then committed zeros. Each failed `syncfs` of the pool is now stored for such mounts too.
- **Cost:** On a quiet executor, one mount in 10 s waits for a sync of the pool.
- **Test:** `TestWritebackErrorOfThePoolBelongsToTheMountsThatWereOpen` and `TestNewMountHidesNoWritebackErrorFromAnUnrecoveredMount`.
