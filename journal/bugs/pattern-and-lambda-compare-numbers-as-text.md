# Lambdas, maps and MATCH_RECOGNIZE hid a column from the check of text order

- **Found by:** An independent tester of the check's fixes.
- **Symptom:** `max(amount)` was refused for numbers that are read as text, but `amount > prev(amount)` in a pattern, `array_max(filter(...))` and
  `map_agg(id, amount)[2] > ...` compared them as text.
- **Cause:** `TextOrderChecker` did not follow a value into or out of a lambda, to which `MATCH_RECOGNIZE` is lowered, nor through most array and map functions.
- **Fix:** It binds the parameters of the lambdas of array, map and pattern functions, and knows the functions that keep elements, keys or values.
- **Failed attempts:** None.
- **Still open:** The result of any other function is ordinary text. So are the keys of a map that is a value of another map,
  and a value that `INSERT` or `MERGE` stores in a declared `varchar`. No fix was tried. `TextOrderTest.refusesTheOrderOfTheKeysOfANestedMap` is expected to fail.
- **Cost:** Only plans that read such a column pay; that was not timed.
- **Test:** `TextOrderTest.refusesEachUseOfTheOrder` and `ordersOtherValuesInLambdasAndPatterns`.
