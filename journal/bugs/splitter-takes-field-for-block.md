# bobbin sql took an identifier named begin for a block

**Found by** an independent tester of the clients.

**Symptom.** After `RETURNS ROW(begin bigint, finish bigint)`, no semicolon split the script.

**Cause.** The new tracking of a function's `BEGIN ... END` took any `BEGIN` after `RETURNS`, `THEN` or `ELSE` for a block.

**Fix.** `FunctionBodyTracker` ignores it inside the parentheses of the return type, and inside a `CASE` expression.

**Cost.** None.

**Test.** `StatementSplitterTest.keepsAFunctionBodyInItsStatement`.
