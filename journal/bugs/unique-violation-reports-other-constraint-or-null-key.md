# A unique violation named a later constraint, or a NULL key

- **Found by:** Independent testers of clients and of tools (models).
- **Symptom:** A row that violated three constraints reported the third. The detail was `Key (code)=(null)` for char(n), numeric
  and other types.
- **Cause:** The first group's refusal was reported. The key was decoded without the entry's value, which holds those types.
- **Fix:** The lowest refused key is reported, with the value of its write. An import and an online index build have no value, and
  omit such a key's values.
- **Test:** `TestWrites` in `sql/mutation`: "a unique violation names its key".
- **Cost:** None.
- **No promise broken:** Of several rows with duplicates, PostgreSQL reports the first row's. The SQLSTATE is the same, and docs/sql.md says that the plan decides among several errors.
