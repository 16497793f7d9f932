# Python's uploads failed if the first byte took over 30 s

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `put` and `create_from_tar` raised `UnavailableError: Broken pipe` with a healthy executor and no timeout.
- **Cause:** The client connected, and sent the HTTP header only after its first read. The executor waits 30 s for a header.
- **Fix:** The header precedes the first read.
- **Cost:** None.
- **Test:** `test_put_sends_its_header_before_the_first_read`.
