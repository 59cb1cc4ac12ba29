# Truncating a partition by `lower` deleted rows of another

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** In a source with the locale `C`, the truncation of the partition for `é` also deleted `É` in Ordex, and the cutover succeeded.
- **Cause:** A truncation becomes a `DELETE` with the partition's condition, and the functions of Ordex follow Unicode.
- **Fix:** The cutover compares a table that is partitioned by an expression of text, if a partition has a new file.
- **Rejected:** Stopping at the truncation would also stop migrations whose text is ASCII.
- **Test:** `TestTruncationThatDependsOnLocaleFailsCutover`.
- **Cost:** That comparison lengthens the pause. After a difference, the migration must be started again.
