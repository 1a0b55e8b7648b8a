# Four smaller misreadings of text files

- **Found by:** A reading of the code gave the lead; the developer of the file connectors reproduced it.
- **Symptom:** A TSV value with a leading quote merged rows. More than 64 KB of skipped rows turned off delimiter detection. A lone JSON surrogate became `?`. The error for the backslash escapes of Spark did not name them.
- **Cause:** Quotes always spanned lines, the preview had a fixed size, and UTF-8 encoding replaces a lone surrogate.
- **Fix:** A quoted value whose lines each look like a whole row is refused unless `delimiter` is declared. The preview grows. A lone surrogate is an error. The quote error names the backslash.
- **Cost:** A doubled backslash in a file of Spark stays doubled: the same bytes are a valid RFC 4180 value.
- **Test:** `TextMisreadTest`.
