# SIGTERM went to a thread that waited for a stalled source

**Found by** CI: in `TestCancelledImportsOfAStalledSourceBlockNothing`, the executor once did not begin to shut down.

**Cause.** The kernel prefers a process's main thread for a signal. That thread ran one of the imports and waited for FUSE in 9 of 12 runs.
The signal then stays pending until another thread happens to take one; that last step is inferred.

**Fix.** The main goroutine keeps the main thread. **Cost.** That goroutine's wake-ups are thread switches. Not measured.

**Test.** The same one now also requires that the main thread is not waiting for FUSE.
