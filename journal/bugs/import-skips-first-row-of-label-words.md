# An import skips a first row that has the words of labels

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `import --header --columns` of a file without a header skipped `Penn State,State College`, warned, and succeeded.
- **Cause:** [Plain texts count as a header](import-skips-first-row-of-texts.md) if most fields have a word of a column's name or of a list of usual labels.
- **Open:** No fix was attempted.
- **Left to try:** Requiring `--force-header` for every single file whose first line fits the columns' types. That refuses more real headers.
- **Test:** `import_skips_first_row_of_label_words.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
