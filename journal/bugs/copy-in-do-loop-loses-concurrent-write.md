# A copy in a DO loop lost a concurrent write

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A block copied a table with `FOR ... IN SELECT` and `INSERT`, then dropped or truncated it, and committed. A row that was
  committed in between was lost. A copy through `REFRESH` did the same.
- **Cause:** Only a statement that both read the source and wrote another table counted as a copy.
- **Fix:** Each query of a block that returns rows counts, and stays counted when an exception handler undoes it, since variables keep their
  values. `REFRESH` counts too.
- **Test:** `TestCopiedTables`.
- **Cost:** A block that only inspects a table before it drops or truncates it also gets 40001 beside a writer.
