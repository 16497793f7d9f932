# Path rules of the last release kept an upgraded executor from starting

**Found by** an independent tester (a model), with 254 `--regenerable` globs in an open mount's record.

**Cause.** The limit of 256 included the default globs, which grew from two to four.

**Fix.** Only the workspace's own globs count. **Cost.** None.

**Test.** `TestDefaultGlobsDoNotCountAgainstTheLimit` in `internal/executor/pathrules`.
