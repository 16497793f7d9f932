# Cold mounts exited 75 on healthy storage

- **Found by:** an independent tester (a model).
- **Symptom:** Of 59 simultaneous cold mounts over three links of 50 Mbit/s, 42 exited 75 without `--timeout`, most of them as `busy`.
- **Cause:** A read counted 20 s of `busy` answers as an outage.
- **Fix:** It waits for busy nodes as a large upload does, for up to five minutes without progress.
- **Cost:** Under overload a mount waits where it failed. In one run on a shared machine all 59 succeeded, after 375 to 467 s, and storage sent 3.3 GB for their 1.9 GB.
  In another, at a load average above 200, none had finished after 280 s.
- **Test:** `TestReadWaitsForABusyNode`.
