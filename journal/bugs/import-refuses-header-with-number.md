# An import refuses a header with a number

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** The header `region,2023,2024` was refused. Release 0.4 loaded the file.
- **Cause:** Such a line cannot be told from the first row of a file without a header, which would be lost.
- **Fix:** [A number decides only if no field must be a name](import-takes-first-row-for-header.md). A year is a name if its column's name has it. So is a series of years at a regular
  interval, if under a tenth of the rows have years there. `--force-header` loads the rest, such as `region,2023`.
- **Test:** `TestHeadersLineEndingsAndEmptyRows`, cases `header_...`, `year_of_column` and `forced_header`.
- **Cost:** A first row that alone had such a series was skipped, so [those rules were removed](import-skips-first-row-of-label-words.md).
