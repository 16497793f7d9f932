# `--output` made a private file readable

- **Found by** an independent tester (a model).
- **Symptom.** `cat --output` and `export --output` turned an existing file of mode 0600 into one of 0644.
- **Cause.** The file that replaces it always got the default mode.
- **Fix.** It gets the permissions of the file that it replaces. There is no cost.
- **Test.** `test/script/testdata/shared/history.txtar`.
