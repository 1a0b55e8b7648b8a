# A worker on another host missed a replacement of equal size and time

- **Found by:** An independent tester of the file connectors.
- **Symptom:** A query could read two versions of one file.
- **Cause:** Only the listing host compared the status change time, since another host may have a copy.
- **Fix:** Other hosts compare it too if the file is on NFS, Lustre, CephFS or GPFS. Comparing inode numbers to recognize a shared file was rejected, because cloned disks have equal ones. For copies on each host no fix is possible: their metadata cannot tell a replacement from the original copy.
- **Cost:** A `chmod` during a query can fail it on those file systems. The test substitutes the type of the file system; no real network mount was tried.
- **Test:** `LocalFileVersionsTest`.
