# An import takes a first row without numbers for the header

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A file of two rows with dates and texts loaded one row, and the command succeeded.
- **Cause:** With `--columns`, the header's names need not match, and only a number marks the line as a possible row.
- **Open:** The rule on numbers covers most files, and [refuses some headers](import-refuses-header-with-number.md). Nothing else was tried.
- **Left to try:** Refuse a first line whose fields are valid for columns that are not text, and add an option that skips it regardless.
- **Test:** `import_takes_first_row_for_header.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
