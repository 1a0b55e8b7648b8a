# A thousands point was read as a decimal point

- **Found by:** The list of known bugs, from earlier reviews of the file formats.
- **Symptom:** `5.000` beside `2,25` was 5 in a file with tabs or commas.
- **Cause:** Only a semicolon counted as evidence of decimal commas.
- **Fix:** Any inspected number with a decimal comma is evidence. A column whose every point may group digits is then `varchar` (`DigitGrouping`).
- **Cost:** Not timed. Without such evidence, `1.234` is still a fraction.
- **Why the rest has no fix:** A column of `950` and `1.234` is also what a spreadsheet writes for the weights 950 and 1.234, with the same
  bytes. Text or an error would break every ordinary column whose fractions have three digits
  (`KnownTextIssuesTest.readsAnAmbiguousThousandsSeparatorAsText`).
- **Test:** `TextMisreadTest`.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
