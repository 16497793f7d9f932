# `status` listed a file as deleted while it was being rewritten

**Found by** an independent tester (a model).

**Cause.** A single pass left out a file that was truncated or replaced while it was read, which then counted as absent.

**Fix.** It keeps the file, with hashes that match no content, and does not cache it. That has no cost.

**Test.** `TestSinglePassNeverLosesAFileThatIsRewritten`.
