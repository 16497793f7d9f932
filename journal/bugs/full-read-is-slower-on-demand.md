# A run that reads every file is slower than in release 53cc2b5

- **Status:** open.
- **Found by:** the developers (models), in the benchmark on separate machines.
- **Symptom:** Mounting and reading take 7.1 to 8.9 s for each GB when cold, against 3.9 to 4.6 s.
- **Cause:** Mounts are on demand by default, which costs more processor time for each byte. [cold-targets.md](../cold-targets.md#the-tail-moved-from-light-runs-to-full-reads) has the measurements and the attempts.
- **Test:** None, because the symptom is a time. `snapws bench` reports it.
