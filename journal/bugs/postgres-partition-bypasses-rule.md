# A PostgreSQL partition bypasses the rule of its table

- **Found by:** A developer, while documenting the access rules.
- **Symptom:** With a rule that denies or restricts `pay`, and a later one for all tables, `pay_1` showed all its rows.
- **Cause:** Rules match names, and each partition is a table with its own.
- **Fix:** A table reports its ancestors. If a rule limits one, the partition is denied, unless the same rule matches it or another names it. A view stays
  another object: what it shows is its definition's choice, which may hide or add any data.
- **Failed attempts:** None was run. Applying the parent's filter to the partition was rejected, since an inheriting child can have further columns that no
  mask covers.
- **Cost:** One more round trip for each table in planning. A user who read such a partition through a wide rule needs one that names it.
- **Test:** `PostgresCatalogIT.aWiderRuleDoesNotGrantThePartitionsOfALimitedTable`.
