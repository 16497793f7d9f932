# Recursive listings exceeded the memory limit

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** 100 unread calls of `ls --recursive` on 80,000 files took 2.1 GiB on a gateway whose limit was 700 MiB.
- **Cause:** A call held all pages until it had sent the last, in no budget. So did `diff`, with and without `--patch`.
- **Fix:** Each page is charged as it arrives. The peak is 433 MiB. See [request-budgets.md](../request-budgets.md).
- **Cost:** A list that does not fit is read twice, or is `busy` after 30 s.
- **Tests:** `TestListsWaitForTheirTenantsShare`.
