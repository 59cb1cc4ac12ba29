# An import takes a first row without numbers for the header

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A file of two rows with dates and texts loaded one row, and the command succeeded.
- **Cause:** With `--columns`, the header's names need not match, and only a number marks the line as a possible row.
- **Fix:** Each field is judged by its column's type, and by the first 1,000 rows. It is a value if a type other than text accepts it, or a row has the same text apart
  from numbers and email addresses. It is a name if the type refuses it. A line with a value and no name is refused, unless `--force-header` is passed.
  Plain texts have [a rule of their own](import-skips-first-row-of-texts.md).
- **Test:** `TestHeadersLineEndingsAndEmptyRows`, cases `row_of_...`.
- **Cost:** One flag.
