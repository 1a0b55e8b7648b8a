# A JSON path with `"+1"` found no array element

- **Found by:** An independent tester of the operators and functions.
- **Symptom:** `json_extract('[1,2]', '$["+1"]')` was NULL, where Trino returns 2.
- **Cause:** The parser of indexes refused a plus sign.
- **Fix:** It accepts one.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The last case of `json.test`, whose answer is Trino's.
