# An overflow ran before its guard

- **Found by:** A review of the code.
- **Symptom:** `(b < 20 AND b * 200000000 > a) OR (...)` failed with NUMERIC_VALUE_OUT_OF_RANGE.
- **Cause:** A common factor was moved to the front, and a filter's conjuncts were ordered by cost, even if they can overflow.
- **Fix:** A factor or a conjunct that can fail stays behind those written before it.
- **Cost:** Conjuncts that can fail are no longer ordered by selectivity. Not timed.
- **Test:** `rewrites.test`.
