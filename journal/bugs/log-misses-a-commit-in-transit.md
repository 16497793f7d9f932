# `log` lacks a commit that is applied later

- **Status:** open.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** Its executor died while the request was still in the network, or returns and is told to commit again.
- **Cause:** A read of the log does not use up the key (C21).
- **Suggested fix:** A lookup by key that records a refusal.
- **Test:** None. It needs a proxy that holds one request.
