# A paused gateway blocks the writes to a shared SQLite store

- **Found by:** The project's own promise check.
- **Symptom:** With `up --gateways N`, a statement that must wait gets status 503 while another gateway is paused inside a write.
- **Cause:** SQLite has one writer, and only the end of its process takes its lock away.
- **Open:** No fix was built. A queue in each gateway's own file would make the others answer its polls with 404, and killing the paused gateway turns a pause into cut responses. Statements that need not wait do run meanwhile. PostgreSQL has no such lock.
- **Cost:** None, since nothing changed.
- **Test:** `QueueIsolationTest.pausedWriterOfASharedStoreDelaysNoStatement`, which is expected to fail.
