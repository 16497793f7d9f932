# A plain `rebase` is slower than in release 53cc2b5

- **Status:** open.
- **Found by:** the developers (models), in a benchmark on Linux 6.18.
- **Symptom:** It takes 180 to 350 ms, against 23 to 93 ms.
- **Cause:** Unknown. The one slow rebase that [was traced](../warm-runs.md#unusual-inputs), on Linux 7.3, waited for syncs.
- **Test:** None, because the symptom is a time. `BenchmarkShapes` in `test/peers` reports it.
