# Lambdas, maps and MATCH_RECOGNIZE hid a column from the check of text order

- **Found by:** An independent tester of the check's fixes.
- **Symptom:** `max(amount)` was refused for numbers that are read as text, but `amount > prev(amount)` in a pattern, `array_max(filter(...))` and
  `map_agg(id, amount)[2] > ...` compared them as text.
- **Cause:** `TextOrderChecker` did not follow a value into or out of a lambda, to which `MATCH_RECOGNIZE` is lowered, nor through most array and map functions.
- **Fix:** It binds the parameters of the lambdas of array, map and pattern functions, and knows the functions that keep elements, keys or values.
- **Failed attempts:** None.
- **Regressions of the fix:** A second tester found `array_sort` with a comparator refused whatever that compared, and the keys of an inner map taken for
  those of the outer one. The comparator's body now decides, and a path has a step for the values of a map that hold maps.
- **Limits:** The result of a function that the checker does not list is ordinary text, and so is a value that `INSERT` stores in a declared `varchar`.
- **Cost:** Only plans that read such a column pay; that was not timed.
- **Test:** `TextOrderTest.refusesEachUseOfTheOrder` and `ordersOtherValuesInLambdasAndPatterns`.
