# One tenant's patches blocked every other tenant's

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** Beside 16 patches of a 30 MB file, another tenant's patch of 2 bytes exited 75 after 30 s.
- **Cause:** Two slots served all tenants in one queue.
- **Fix:** Small windows and large files have separate budgets, in which a tenant holds or waits for only its share. A mount socket counts as a tenant. That patch takes 0.1 s.
- **Cost:** A tenant's patches of files above 2 MiB run one at a time.
- **Tests:** `TestBacklogOfOneKeyDelaysAnotherByItsShare`.
