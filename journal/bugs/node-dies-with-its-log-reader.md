# A node died when the reader of its log went away

**Found by** the developers (models), by reading the code.

**Symptom.** An executor or storage node whose standard error was a pipe died of SIGPIPE at its next log line after the reader had exited.

**Cause.** That is Go's default for a failed write to descriptors 1 and 2.

**Fix.** A node handles SIGPIPE, so such a line is dropped. It has no cost.

**Test.** `TestNodeOutlivesTheReaderOfItsLog`.
