# The Python test of the acknowledgement's timeout hung after a slow commit

- **Found by** a model, which ran the Python tests on overloaded cores.
- **Symptom.** `test_timeout_bounds_the_acknowledgement` never ended once its commit took 104 ms.
- **Cause.** The test was wrong. It removed the commit's deadline but kept its timeout of 100 ms, after which the client probes the executor. The test's replacement of the exchange never answers that probe.
- **Fix.** The test removes the commit's timeout too. It then also passes with a timeout of 1 ms. The product is unchanged.
- **Cost.** None.
