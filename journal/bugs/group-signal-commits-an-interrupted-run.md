# A signal to the process group of `run` could commit the interrupted command

**Found by** an independent tester (a model).

**Symptom.** After Ctrl-C or `killpg`, a command that handled the signal and exited 0 was committed, or left with the advice to commit it, in 8 to 26% of runs.

**Cause.** The command and `snapws` get the signal together, and the command's exit often came before the goroutine that cancels the context.

**Fix.** After the last descendant is reaped, `run` waits until no termination signal is pending for it and no thread is in the signal handler, and then reads a channel of its own.
A separate process group was rejected, because it takes the terminal from the command.
A gap remains in theory: a thread that the kernel preempts between taking the signal and blocking it for the handler.

**Cost.** Each execution reads the status of its threads in `/proc` twice. Not measured.

**Test.** `test/script/testdata/shared/run-signals.txtar`.
