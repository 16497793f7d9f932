# The fault suite reported a wrong read of a hard-linked file

- **Status:** fixed.
- **Found by:** CI.
- **Trigger:** `TestPromisesHoldWhileTheClusterGrowsAndShrinks` failed once with "P2: read", a file of 50 bytes where 5,000 were expected. Its history was not kept.
  `TestRandomEditsMatchModel/overlay -seed 36` fails in the same way with no fault: a run links a file, rebases or resumes, and changes one of the names.
- **Cause:** The test was wrong. Since [moved files stay within the size limit](moved-files-exceed-the-size-limit.md), an overlay keeps the links among its changed files, as documented. The reference directory still separated them all.
- **Fix:** The reference takes over the links that the new mount has. A link that the run did not make, or any link on the copy backend, is a violation. A failed test now keeps its history beside the nodes' logs.
- **Cost:** One more walk of each mount in the tests.
- **Test:** `TestLinkedFileMatchesModelAfterARebaseAndAResume` in `test/e2e`.
