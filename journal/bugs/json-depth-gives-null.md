# JSON functions gave NULL for a valid document over 500 levels deep

**Found by** an independent tester of the functions.

**Symptom.** `json_extract_scalar`, `json_size` and `JSON_VALUE` gave NULL at a depth of 600, and for a long name or number.

**Cause.** Jackson's default limits applied, and their exception was taken for malformed text. Its byte parser also guessed the encoding,
so `1` followed by a NUL was read as UTF-16.

**Fix.** The limits are 1,000 levels and 10,000 digits, and exceeding one fails the query, also under `TRY`. Text is always UTF-8. A parser
of characters for the escape of an unpaired surrogate in a name was written and removed again: Trino gives NULL for that document too.

**Cost.** A document beyond the limits fails its query. Text that starts with a byte order mark is invalid, as in Trino.

**Test.** `function-edge-cases.test` in `SqlScriptTest`.
