# A table without a key differs in the source until the failback

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After Ordex deleted 1.00, the source had deleted 1.0, and kept 1.00 until `failback` [corrected it](source-deletes-wrong-row-of-keyless-table.md).
- **Cause:** PostgreSQL's subscriber takes the first row that is equal by the default operator of each type.
- **Open:** No fix was built. A trigger in the source does not see the row that Ordex has sent, and the operator of `numeric` cannot be replaced.
- **Left to try:** A column with a row ID in both databases, which `SELECT *` would show.
- **Test:** `keyless_table_of_source_differs_until_failback.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
