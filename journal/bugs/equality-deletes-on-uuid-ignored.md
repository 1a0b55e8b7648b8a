# Equality deletes on a UUID key were not applied

**Found by** an independent tester of writes to shared tables.

**Symptom.** A data file with UUID keys on both sides of `80000000-...` returned its deleted rows. `optimize` then removed the delete file
as unused, which made the rows permanent.

**Cause.** Iceberg's library skips an equality delete file whose bounds do not overlap the data file's. Bounds are in unsigned byte order,
and it compares them with the signed `UUID.compareTo`. `"t$partitions"` used the same comparator, and exchanged the minimum and maximum.

**Fix.** `ManifestScanner.hideUnorderedTypes` shows the library UUID fields as nested ones, whose bounds it never compares. Floating-point
fields get the same treatment, since their bounds omit NaN. Showing UUIDs as `fixed[16]` would have kept the pruning, but it trusts the
bounds of writers that merge row groups with the signed comparator, so it was not tried.

**Cost.** Such a delete file is loaded for every older data file of its partition. The time was not measured.

**Tests.** `DeleteFileTest.appliesEqualityDeletesToUuidsOfBothSigns` and `summarizesUuidsInUnsignedOrder`.
