# The import of a cached Python module was no read

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run imported a tracked module, another commit changed it, and the run's commit passed.
- **Cause:** Python opens only the bytecode, after a `stat` of the source.
- **Fix:** A read of `D/__pycache__/N.*.pyc` counts as one of `D/N.py`.
- **Cost:** None.
- **Test:** `TestIndirectReadsAreTracked`.
