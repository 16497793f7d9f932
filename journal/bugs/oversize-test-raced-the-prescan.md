# The test of oversized content raced the background scan

**Found by** CI on a loaded machine: `TestOversizedContentIsRefusedBeforeItIsHashed` counted 25 MB of hashed bytes.

**Cause.** The test was wrong. Its shell took over 400 ms to create 26 sparse files, and the executor rightly began to hash the first ones, which were within the limit.

**Fix.** The executor is paused until all files exist and are old enough for the background scan. The assertion is unchanged, and now covers that scan whenever it runs before the commit.
