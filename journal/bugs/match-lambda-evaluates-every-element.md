# any_match and its relatives failed on an element after the deciding one

**Found by** an independent tester of the functions.

**Symptom.** `TRY(any_match(ARRAY['7', 'n/a'], c -> CAST(c AS integer) > 5))` gave NULL instead of true.

**Cause.** The lambda ran on all elements of the batch before any result was examined.

**Fix.** If that fails, `ElementSearch` repeats it in order, for the arrays that are still undecided. `all_match`, `none_match` and
`array_first` share this.

**Cost.** None unless an element fails.

**Test.** `function-edge-cases.test` in `SqlScriptTest`, with Trino's answers.
