# A faulty executor costs other writers more than promised

- **Status:** open.
- **Found by:** the developers (models), in a benchmark.
- **Symptom:** An executor whose disk hangs during large merges delays the other writers of its paths by 3.1 to 4.4 s, instead of 2 s (X19).
  A slow executor that is overtaken merges again, which `attempts` does not count (X17). Nothing is lost.
- **Cause:** That of the delay is unknown. [slow-executors.md](../slow-executors.md) has the design and the figures. No further fix has been tried.
- **Test:** None, because the symptom is a time. [docs/performance.md](../../docs/performance.md#faults) has the benchmark.
