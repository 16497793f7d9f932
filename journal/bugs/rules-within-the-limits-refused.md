# Path rules within the limits were refused

- **Found by** an independent tester (a model).
- **Symptom.** 250 globs of 300 bytes gave `limit_exceeded`.
- **Cause.** Storage allowed 64 KiB for all kinds together, far less than the documented counts and lengths.
- **Fix.** At format version 2 its bound covers those.
- **Cost** (not measured). The rules are part of the workspace's record, which each commit rewrites: up to 1 MiB for a workspace that uses the whole limit.
- **Test.** `TestPathRulesAtTheLimitsAreStored`.
