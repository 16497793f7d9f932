# A merge accepted the YAML keys `1000000` and `1000000.0`

- **Found by** an independent tester (a model).
- **Symptom.** A text merge exited 0 with two keys that Python loads as one.
- **Cause.** Keys were compared by their printed values, and the float printed as `1e+06`.
- **Fix.** A finite float is compared as an exact rational number.
- **Cost.** One conversion for each float key (not measured).
- **Test.** `TestMergeComparesYAMLKeysByValue`.
