# A paused gateway blocks the writes to a shared SQLite store

- **Found by:** The project's own promise check.
- **Symptom:** With `up --gateways N`, a statement that must wait gets status 503 while another gateway is paused inside a write.
- **Cause:** SQLite has one writer, and only the end of its process takes its lock away.
- **Why no fix exists for this store:** A paused writer may continue at any time, with pages of the file half written, so no other process may take over its lock. A separate process that owns the file
  would stop all writes when it is paused itself, and that design is a database server. A statement that must wait has to be in the store before it is acknowledged, or a gateway's restart loses it.
- **Rejected:** A queue in each gateway's own file would make the others answer its polls with 404, and killing the paused gateway turns a pause into cut responses. Statements that need not wait do run meanwhile. PostgreSQL has no such lock.
- **Cost:** None, since nothing changed.
- **Test:** `QueueIsolationTest.pausedWriterOfASharedStoreDelaysNoStatement`, which is expected to fail.
