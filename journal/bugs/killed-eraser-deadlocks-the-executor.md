# A kill during a purge's freeze hung every run for good

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After the executor and its eraser were killed together, no executor started, and all writes to mounts hung. No release had this.
- **Cause:** The pool stayed frozen, and a thread that waited for it kept the killed executor from exiting.
- **Fix:** A purge [freezes nothing](../pool-without-relocation.md#the-freeze).
- **Cost:** It waits for preallocated files over old content.
- **Test:** None is left to freeze. `TestErasureBesideWritersKeepsTheirContent` covers the replacement.
