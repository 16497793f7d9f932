# `mmap` with `MAP_POPULATE` repeats a failed read

- **Status:** open, in the kernel. 6d97976 has it too.
- **Found by:** a tester, which is a model.
- **Symptom:** After `--read-timeout`, or the death of the device server and its standby, such a call on missing content had not returned after 2 min, and used 30% of a core. `SIGKILL` ends it. A plain mapping gets `SIGBUS`.
- **Cause:** Linux 7.3 repeats the page fault for as long as its read fails. A file on ext4, over a loop device that fails each read, does the same without snapws.
- **Why no fix:** The server can only fail a read, wait, or return bytes that it does not have.
- **Test:** `TestPopulatedMappingRepeatsAFailedRead` in `test/ondemand`, an expected failure.
