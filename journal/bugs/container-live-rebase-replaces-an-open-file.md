# In the documented container, a live rebase replaced an open file

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A process outside the run's cgroup had the file open. What it wrote after the rebase was in no file.
- **Cause:** Any failure of `F_SETLEASE` but `EAGAIN` counted as "not open", and the container lacked `CAP_LEASE`.
- **Fix:** Without a lease the rebase scans all processes, and any other error fails it. The container has `LEASE`.
- **Cost:** Without leases, the run stays frozen during that scan.
- **Test:** `TestRunsWithTheCapabilitiesOfTheContainer`, which takes them from the manual's command, with and without `LEASE`.
