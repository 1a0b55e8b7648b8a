# A worker on another host missed a replacement of equal size and time (partly open)

- **Found by:** An independent tester of the file connectors.
- **Symptom:** A query could read two versions of one file.
- **Cause:** Only the listing host compared the status change time, since another host may have a copy.
- **Fix:** Other hosts compare it too if the file is on NFS, Lustre, CephFS or GPFS.
- **Second fix:** Each process notes the time of its first scan of a catalog's files for a statement (`FilesCatalog.beginScan`), and refuses
  a file whose status change time is later. On a local disk both times are from one clock, so skew between hosts refuses nothing. With a
  worker under another host name, a scan of 12 million rows returned rows of both versions before, and fails with FILE_CHANGED now.
- **Still open:** A replacement between the listing and that worker's first scan for the statement, as after its restart.
- **Why metadata cannot fix the rest:** A worker that first opens a replaced file sees the listed size and modification time, and another
  status change time. So does a worker with a faithful copy, which must be read. The order of that time and the query's start decides
  nothing: the hosts' clocks can differ, and the replacement can also precede the query on one host and follow it on another. The same holds
  for a file system that may report the time differently on each client. Only the content tells them apart, and the listing has no checksum
  of it unless the coordinator reads the whole table before each query's first task.
- **Failed attempts:** None. Comparing inode numbers to recognize a shared file was rejected, because cloned disks have equal ones. Asking
  the listing host whether its file has changed was not built, since it cannot decide the open case: its own file is unchanged both in
  `anotherHostAcceptsItsOwnCopy` and in `anotherHostNoticesAReplacementOfItsOwnCopy`, which differ only in the content of the worker's copy.
- **Cost:** A `chmod` or a new copy of a file during a query can fail it on any host.
- **Test:** `LocalFileVersionsTest`, in which `anotherHostNoticesAReplacementOfItsOwnCopy` is expected to fail. It substitutes the type of
  the file system; no real network mount was tried.
