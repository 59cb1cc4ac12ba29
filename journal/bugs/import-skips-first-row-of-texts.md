# An import skips a first row of plain texts

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `import --header --columns` skipped `Alice,Paris` with only a warning. So it did `1,N/A`, and `1,x` for text columns, which it had refused before.
- **Cause:** [A line without a value counted as a header](import-takes-first-row-for-header.md), and so did one with a field that its column refuses.
- **Fix:** A number other than a year always marks a possible row. Plain texts are a header only if several files start with them, or most fields have a word of a
  column's name or of a list of usual labels. No rule can be certain, so the rest needs `--force-header`.
- **Test:** `TestHeadersLineEndingsAndEmptyRows`, cases `row_of_texts`, `row_with_bad_value`, `row_of_number_as_text` and `header_of_labels`.
- **Cost:** A header such as `Kunde,Ort` above only text columns, or `Nr,7`, needs the flag. A row with such a word in most fields was still skipped, so [that rule was removed](import-skips-first-row-of-label-words.md).
