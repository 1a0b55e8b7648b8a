# A sparse column of numbers was read as text

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `min` and `max` of 9, 100 and 25 were `'100'` and `'9'`.
- **Cause:** A column or nested field without a value in the sample became `varchar`, and accepted everything.
- **Fix:** Splits carry the sampled type, with `unknown` for such parts. A later value that is not text is an error that names the line.
- **Rejected:** Reading on until the column has a value: a column that is always empty would make planning read the whole table.
- **Cost:** Such a column needs a declaration, also if its later values mix text and numbers. Splits changed (format `plan` 4).
- **Test:** `TextMisreadTest`.
