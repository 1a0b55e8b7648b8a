# USE of a name beyond ASCII broke a JDBC connection

- **Found by:** The list of known bugs.
- **Symptom:** After `USE "café"`, every statement of the connection failed.
- **Cause:** Trino's Java client accepts the name in a response header, and cannot send it in a request header.
- **Fix:** USE refuses such a name for that client, and the connection stays usable. The client is recognized by its source or its
  capability PATH, also for session properties.
- **Cost:** That client must qualify such names.
- **Test:** `UnattendedQueryIT`.
