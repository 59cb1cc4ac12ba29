# An import refuses a header with a number

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** The header `region,2023,2024` was refused. Release 0.4 loaded the file.
- **Cause:** Such a line cannot be told from the first row of a file without a header, which would be lost.
- **Open:** No fix was attempted.
- **Left to try:** An option that skips the first line regardless.
- **Test:** `import_refuses_header_with_number.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
