# An import skips a first row that has the words of labels

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `import --header --columns` of a file without a header skipped `Penn State,State College`, warned, and succeeded.
- **Cause:** A line that fits the columns counted as a header by [its words](import-skips-first-row-of-texts.md), [its years](import-refuses-header-with-number.md), or its repetition in
  several files. Rows have each of those too. A row in a single-byte encoding, or with a day-first date, was skipped without a warning, since the check could not parse it.
- **Fix:** Those rules are removed. A line that names no column is skipped only if the table would refuse it in any encoding and date order. Otherwise the error names the ambiguity.
- **Test:** `TestHeadersLineEndingsAndEmptyRows`, cases `row_of_label_words`, `row_in_two_files`, `row_in_latin1` and `row_of_day_first`, which fail without the fix.
- **Cost:** `Name,City` above text columns of other names, and `region,2023,2024`, need `--force-header`. A header with a column's name, or a word above a number or date, does not.
