# A rollback past a replacement by release 0.1.0 gave wrong rows

**Found by** an independent tester of the operator's tools.

**Symptom.** After the upgrade, `rollback_to_snapshot` past a `CREATE OR REPLACE TABLE` that had changed a column's type succeeded, and
filters missed rows.

**Cause.** Release 0.1.0 kept the ID of a retyped column, as Spark does.

**Fix, cost and test** are those of [the rollback over Spark's replacement](rollback-over-spark-replacement.md).
