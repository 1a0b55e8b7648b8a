# covar_samp over an infinity depended on the order of the rows

**Found by** the query fuzzer, with seed 7094965.

**Symptom.** The result was infinity if that row came last, and NaN otherwise.

**Cause.** The deviation of an infinity from the mean is undefined, but only some orders of merging computed an undefined product.

**Fix.** The state of such a row starts as NaN, as it already did for `variance`.

**Cost.** None. Trino still gives either value.

**Test.** `function-edge-cases.test` in `SqlScriptTest`.
