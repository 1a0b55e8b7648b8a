# Compaction neither reported nor skipped a damaged replica

- **Found by:** an independent tester of the cluster; a reader of the code added the flipped bit and the I/O error.
- **Symptom:** After the truncation of a shared segment, compaction failed twice a second and nothing was repaired, so the loss of the other
  node lost a result. A flipped bit was copied unnoticed.
- **Cause:** `SharedSegments` read replicas without the checksums and the error handling of other reads.
- **Fix:** Compaction verifies each replica through `ObjectStore.readReplica`, which reports it as lost, and continues. Copies that precede
  a failure are kept instead of being appended again. A damaged segment gets no further objects, and a failed read counts toward the three
  I/O errors.
- **Cost:** Compaction reads each replica twice.
- **Test:** `ReplicaDamageTest.compactionReportsADamagedReplicaAndFreesItsSegment`. No test injects an I/O error into the read.
