# Leads that have no reproduction

Testers of 0.5.0 reported these without a script. None is suspected of losing data or giving a wrong answer, and no reproduction was tried.

| Lead | Suspected effect |
|---|---|
| A failover seems to restart the 30 s wait for spool space. Two testers saw it, without a control | A query waits longer before its named error |
| A hold in a REST catalog can fail the first `purge_garbage` | The call must be repeated |
| An import sends one S3 listing for each directory | Time and requests |
| `rolling-restart` does not check that a process has changed | It can report a restart that did not happen |

The other two leads were real: [`partition_filter`](partition-filter-compares-rounded-timestamps.md) and [nanoseconds](imported-nanoseconds-are-unreadable.md).
