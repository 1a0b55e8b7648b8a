# Suspected wrong answers of files, Hive, Delta Lake and PostgreSQL

Independent testers of these connectors left the suspicions below. A link leads to a bug that was fixed.

| Suspicion | Outcome |
|---|---|
| ORC bounds with a NUL; `_colN` after a dropped column | [Fixed](orc-bounds-with-nul-lose-rows.md); [fixed](orc-unnamed-columns-shift.md) |
| ORC timestamps in the writer zones `EST` and Africa/Casablanca | [Fixed; no bug of the reader](orc-zone-est-shifts-early-times.md) |
| Hive 3.1 wrote proleptic dates before 1582 into ORC files that name no calendar | [Fixed](orc-dates-of-hive-3-are-shifted.md) |
| Concatenated `.lzo` files | [Fixed](concatenated-deflate-loses-rows.md). A tester then found the [ignored checksums](lzop-checksum-is-ignored.md). |
| A Parquet struct with none of the table's fields is `ROW(NULL, NULL)`, and NULL in Trino | Repeated by a tester. Right: the file records that the struct is present, and `s IS NULL` must not depend on which fields the table declares. |
| A partition's SerDe properties and the table's properties take precedence as in Trino, not as in Spark | No bug: the partition describes its own files. |
| The partition value `\N` is text | No bug: the metastore's NULL is `__HIVE_DEFAULT_PARTITION__`, and it compares other values as text. The manual says so. |
| Text timestamps without seconds or with `T` and `Z`, and some older text types, are values where Trino gives NULL | Repeated by a tester. The text spells the returned value. |
| Malformed JSON, and CSV with a backslash before a closing quote, fail where Trino returns rows | A named error, and no wrong rows. |
| A Hive table of the type `MATERIALIZED_VIEW` is read | By the code it is, as in Trino: it is a table with stored rows. The manual refuses only Trino's materialized views. |
| A partition value exceeds its declared `varchar(n)` | [Fixed](partition-value-exceeds-varchar.md) |
| The dashes of `sqlcmd` and the row count of `psql` | [Fixed](csv-client-decorations-read-as-data.md) |
| A header of two rows is refused without its remedy | The message now names `skipRows` (`TextMisreadTest.namesTheCause`). |
| Delta: another letter case of a partition key, `inf`, unordered log times, legacy statistics | [Fixed](delta-partition-key-case-gives-null.md), [fixed](delta-infinite-partition-blocks-table.md), [fixed](delta-time-travel-ignores-commit-order.md), [fixed](delta-legacy-statistics-lose-rows.md) |
| Delta: an overwritten data file | [Fixed](replaced-delta-file-stays-cached.md) |
| Delta: inline deletion vectors | Right: `DeltaCatalogTest.appliesAnInlineDeletionVector` passed at once. |
| Delta: binary partition values of deltalake are their escapes | No bug: that writer reads the same text back. |
| PostgreSQL: a view's zone; a foreign table's collation | [Fixed](postgres-view-evaluated-in-utc.md); [fixed](postgres-foreign-table-ignores-bytewise-equality.md) |
| Unreadable values of hidden rows | Fixed for [files](file-error-reveals-hidden-rows.md) and [PostgreSQL](postgres-error-reveals-hidden-rows.md) |
| Splits that are opened ahead | [Fixed](splits-opened-ahead-hold-uncounted-memory.md) |
| After three canceled scans of 1,000,000 files, a coordinator of 1 GB refuses the next query | Not reproduced with an inferred local table: once with 1,000,000 files, and in two rounds with 60,000 files whose paths take as much heap. |
| Parquet and ORC files with 20,000 columns restart a node of 1 GB | No node restarted in one run for each format, with 8 files. One column is read in seconds. `SELECT *` exceeds the planning time limit, since `translateScan` is quadratic in the columns; with a higher limit it exhausts the worker's heap, and fails alone with `EXCEEDED_LOCAL_MEMORY_LIMIT`. Neither was changed. |
| Replaced PostgreSQL foreign tables | [Fixed](postgres-replaced-foreign-table.md) |
| A checksum of a compressed text file is ignored | No flipped bit gives other text with gzip, bzip2, zlib or Zstandard (`TextCodecTest.aChecksumPreventsOtherText`). |
| PostgreSQL 12 to 14 | Not run; the tests use version 15. |
