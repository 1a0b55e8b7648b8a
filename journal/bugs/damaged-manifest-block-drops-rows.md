# A damaged block header of a manifest omitted its files

- **Found by:** An independent tester of damaged input.
- **Symptom:** After one flipped bit in a manifest of PyIceberg, a query returned 1,000 of 2,000 rows. Maintenance and the collector read manifests in the same way.
- **Cause:** Avro takes a block that exceeds the file, or whose count is 0, for the end of the file. Only manifest lists were checked, since a manifest's length is known.
- **Fix:** Each read of an Avro file without a checksum walks its blocks, and fails with `FILE_CORRUPT` unless each fits the file and ends with the sync marker.
- **Not built:** The check of manifest lists, which decodes every record, would parse each manifest twice.
- **Cost:** One pass over the block headers. Not timed.
- **Test:** `DamagedManifestBlockTest`.
