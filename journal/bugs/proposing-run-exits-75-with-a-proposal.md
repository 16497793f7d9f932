# `run --propose` exited 75 although its proposal existed

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After a lost reply, the retry of the run made a second proposal from another mount, and both merged. `--discard-on-failure` discarded the mount.
- **Cause:** The client turned the unknown outcome into `unavailable`, because two proposals of one mount exclude each other. A retry of the run has another mount.
- **Fix:** It exits 76, keeps the mount, and prints the command that proposes that mount again. An interrupt of Python's proposal keeps the mount too, and one after it names the proposal in `checkpoint`.
- **Rejected:** Looking the proposal up by its `mount_id`. Its absence decides nothing while the request is in transit.
- **Cost:** A caller that retried on 75 must now handle 76, as for a commit.
- **Test:** `TestRuns` in `test/conformance`, and `test_interrupted_run_names_its_proposal_or_keeps_its_mount`.
