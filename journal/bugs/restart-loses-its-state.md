# One statement could restart a coordinator twice

- **Found by:** A developer who repeated `CoordinatorHeapIT` on a loaded machine.
- **Symptom:** A leaking statement restarted one coordinator twice, in one of 9 runs of the class. With added logging, one of 35 restarts had failed to create its state, and that was the one followed by a second.
- **Cause:** The [restart](one-statement-takes-the-majority.md) creates its state from a reserve of heap, which other threads can take first. The next JVM then got the previous restart's state, without the job, and ran it again.
- **Fix:** The heap monitor also writes the state to native memory at each check before the exhaustion, so the fallback has the jobs that ran then.
- **Failed attempts:** None.
- **Cost:** One short text every 500 ms; not timed. A job that exhausts the heap within one such interval is still missed if the last state fails too.
- **Test:** `ProcessRestartTest.nextJvmHasARecentStateIfTheLastCannotBeCreated`. On real processes that never create their last state, the leak passed four of four times.
