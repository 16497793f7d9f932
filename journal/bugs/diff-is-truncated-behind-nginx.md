# Behind an HTTP/1.0 proxy, `diff` exited 0 with a part of the changes

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** The gateway was killed during its response, and the client listed 3,758 of 60,001 changes.
- **Cause:** A unary result had no `Content-Length`, so the connection's end ended it. A protobuf message that is cut between two fields is valid.
- **Fix:** The gateway gives each unary result its length.
- **Cost:** None.
- **Tests:** `TestOnlyUnaryResultsHaveALength`.
