# A Hive Metastore whose database is down fails statements at once

- **Found by:** An independent tester of the Hive connector, with a stub server.
- **Symptom:** `HIVE_METASTORE_ERROR` after 0.1 s, without a retry or a request to the next address.
- **Cause:** Only a lost connection counted as an outage. The server reports its database's failure as a `MetaException`.
- **Fix:** A read whose exception names a failure of JDO, JDBC or Thrift is repeated at the next address until the outage timeout. Hive's own client
  decides by the message too.
- **Failed attempts:** None.
- **Cost:** A permanent error of the server's database now takes the outage timeout.
- **Test:** `ThriftMetastoreTest.failsOverFromAServerWhoseDatabaseIsDown`.
