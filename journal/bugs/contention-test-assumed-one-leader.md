# The Python test of contended paths assumed one leader

- **Found by** a model, which paused the test cluster's nodes for up to 1.1 s at random times.
- **Symptom.** `test_competing_tasks_take_turns` found no contended path in 4 of 35 such runs.
- **Cause.** The test was wrong. Each leader lists only the conflicts that it has counted, as documented.
- **Fix.** A second test runs the same tasks with one storage node, and checks the exact count there. The product is unchanged.
- **Cost.** The Python tests start one more cluster.
