# Two Python durations raised `TypeError`

- **Found by** an independent tester (a model).
- **Symptom.** `cleanup(older_than=3600)` raised `TypeError` once a mount existed, as did each call of a client whose timeout was a `timedelta`. The manual allows both types for a duration.
- **Cause.** Only TTLs were converted.
- **Fix.** `convert_to_seconds` converts every duration.
- **Cost.** None.
- **Test.** `clients/python/tests/test_durations.py`.
