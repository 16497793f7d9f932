# After the upgrade, `import` called an unchanged source `different`

**Found by** an independent tester (a model), with a LevelDB directory that the last release had imported.

**Cause.** That release saved `LOCK`. The comparison now leaves lock files out of the source, and so took it for deleted.

**Fix.** A saved path also matches the unfiltered source. **Cost.** None.

**Test.** `TestLockFileThatTheReleaseImportedIsNoDifference` in `internal/executor`.
