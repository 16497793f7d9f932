# TypeScript saved the output of a failed pipe, and a used web stream as an empty file

- **Status:** fixed, except for the cases that are not covered.
- **Found by:** an independent tester (a model).
- **Symptom:** `put` of `fs.createReadStream(FIFO)` saved what a failed writer had written. A `Response.body` that had been read replaced the file by an empty one. Python missed a pipe behind a wrapper.
- **Cause:** The checks knew only a `Socket` and a `Readable` that had ended. Python's knew only an `io.IOBase`.
- **Fix:** A `ReadStream` fails once its descriptor turns out to be a pipe, and a disturbed web stream is refused. Python checks anything with `fileno`.
- **Not covered:** A pipe behind an iterable that hides it, such as `Readable.toWeb(child.stdout)`. As documented, an iterable must throw if its producer fails. `fs.openAsBlob` of a file in `/proc` is an empty `Blob`.
- **Failed attempts** for the hidden pipe, on Node.js 20:
  - No property of `Readable.toWeb(child.stdout)` leads to the pipe: it is none of the 15 reachable objects.
  - Requiring `acceptPipe` for each web stream that is no byte stream also refuses `Readable.toWeb` of a file and a transformed response, which release 6d97976 documents as content.
  - The diagnostics channel `child_process` names every child. Refusing after any failed one also refused a file beside a `grep` without a match. Requiring equal byte counts missed a pipe behind `createGzip`, and still refused an empty file.
- **Cost:** None.
- **Test:** `client.test.js`, and `test_pipe_behind_a_wrapper_needs_accept_pipe`. The former also has an expected failure for the web stream.
