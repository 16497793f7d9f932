# On Linux 6.1, a full pool aborted

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** "Transaction aborted (error -28)". The pool was read-only, and an idle mount's commit was `base_damaged`.
- **Cause:** Btrfs accepted metadata for which it had no block.
- **Fix:** Before Linux 6.7, all layers share [a quota below the pool's size](../pool-without-relocation.md#the-quota-on-older-kernels).
- **Cost:** There a full pool gives `EDQUOT`, and up to 12% of it stays free.
- **Test:** `TestLayersReachTheParentQuotaOnAnOlderKernel`. CI has no such kernel, so the abort itself was run only under QEMU.
