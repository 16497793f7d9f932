# `skipped` listed only 1,024 yielded times

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** 3,000 times yielded to another commit, and the result did not say so for the rest.
- **Cause:** Storage bounds that list.
- **Fix:** If it is full, the executor compares the other touched files with the head.
- **Cost:** That read.
- **Not covered:** A repeat gives only storage's list.
- **Test:** `TestEveryYieldedTimeIsListed`.
