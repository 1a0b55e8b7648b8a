# A worker on another host missed a replacement of equal size and time (partly open)

- **Found by:** An independent tester of the file connectors.
- **Symptom:** A query could read two versions of one file.
- **Cause:** Only the listing host compared the status change time, since another host may have a copy.
- **Fix:** Other hosts compare it too if the file is on NFS, Lustre, CephFS or GPFS.
- **Why metadata cannot fix the rest:** A worker that first opens a replaced file sees the listed size and modification time, and another
  status change time. So does a worker with a faithful copy, which must be read. The order of that time and the query's start decides
  nothing: the hosts' clocks can differ, and the replacement can also precede the query on one host and follow it on another. The same holds
  for a file system that may report the time differently on each client. Only the content tells them apart, and the listing has no checksum
  of it unless the coordinator reads the whole table before each query's first task.
- **Failed attempts:** None. Comparing inode numbers to recognize a shared file was rejected, because cloned disks have equal ones. Not
  tried: a worker that sees another time could ask the listing host whether its file has changed. That covers the other shared file
  systems, but not copies, and needs a request for each file to a coordinator that may have failed.
- **Cost:** A `chmod` during a query can fail it on those file systems.
- **Test:** `LocalFileVersionsTest`, in which `anotherHostNoticesAReplacementOfItsOwnCopy` is expected to fail. It substitutes the type of
  the file system; no real network mount was tried.
