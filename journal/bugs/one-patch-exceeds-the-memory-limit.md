# One patch exceeded the memory limit

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** `diff --patch` of a 30 MiB file with short lines took 1.5 GiB on a gateway whose limit was 700 MiB.
- **Cause:** The comparison kept several words for each line, and the whole output.
- **Fix:** It compares windows of 262,144 lines, streams its output, and is charged for the files' bytes. The peak is 195 MiB. See [request-budgets.md](../request-budgets.md).
- **Cost:** Lines that are further apart than a window never match, so that patch is longer.
- **Tests:** `TestMemoryDoesNotGrowWithTheLines`, `TestHunksApplyAtEveryWindowSize`, `TestEditsBeyondOneWindowStaySmall`.
