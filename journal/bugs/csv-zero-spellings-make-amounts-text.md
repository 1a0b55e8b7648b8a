# Numeric CSV columns became text

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** `max` of `10.50, 0, 0.00, 9.5` was `9.5`. So was that of weights such as `10.234` beside a list `3,7`.
- **Cause:** An integer and an equal fraction counted as two codes, and any cell like `3,7` as a decimal comma.
- **Fix:** A zero fraction with the padding of its column is an amount. A column with longer lists is no evidence of a decimal comma, and pairs among integers are evidence only for a column that also has an integer or a trailing zero.
- **Cost:** As in 0.2.0, the codes `250` and `250.00` are equal beside `250.10`, and `1.234` can be a fraction beside a column of `3,7` and `12`. A column of only pairs still counts as decimal commas.
- **Failed attempt at the rest:** Treating a column of only pairs like pairs among integers reads `10.234` beside `3,7` as a number. It
  also reads the counts `5.678` and `1.234` beside the weights `2,25` and `3,5` as fractions, and so fails `TextMisreadTest`. Both files have
  the same pattern in every cell, so no rule separates them. Text keeps the value of both, whereas a number is wrong by a factor of 1,000.
- **Test:** `TextMisreadTest`, and an expected failure in `KnownTextIssuesTest`.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
