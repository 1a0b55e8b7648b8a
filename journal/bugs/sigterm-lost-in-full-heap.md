# A SIGTERM that arrived in a full heap was lost (open for workers)

- **Found by:** The developers, after nodes began to [restart their JVM](one-statement-takes-the-majority.md).
- **Symptom:** The node restarted instead of stopping.
- **Cause:** The JVM starts a thread for each signal, and drops the signal if it has no heap for that.
- **Fix:** A coordinator sets `SA_RESETHAND` on the JVM's handler, so the kernel records a SIGTERM by resetting the handler. Just before `execve`, one call of `signal`
  both reads that record and leaves later signals to the kernel. After a SIGTERM, the process exits with code 3 instead of restarting.
- **Failed attempts:** The same fix for workers. A second SIGTERM kills such a process if it precedes the shutdown hook, as when both a process group and a wrapper send one.
  With two signals 1 ms apart, a test program ran its hook in 0 of 6 runs, against 6 of 6 without the flag, and 6 of 6 with 300 ms between them. A worker would
  lose its drain in that ordinary case to gain a stop in a rare one. A handler that survives needs native code, which the project does not build.
- **Cost:** Two SIGTERMs within milliseconds stop a coordinator like a kill; it has no tasks to drain. SIGINT and SIGHUP can still be dropped.
- **Test:** `ProcessRestartTest.sigtermStopsAProcessWhoseHeapIsFull`. It showed the bug only in 1 of 5 runs, since the first `OutOfMemoryError` can leave room for a thread. The
  program now allocates until eight errors in a row. `sigtermStopsAWorkerWhoseHeapIsFull` is the same test without the fix, and an expected failure.
  A real leader that leaked its heap and got a SIGTERM exited in both runs with the fix, and also in the one run without it, so that test was not kept.
