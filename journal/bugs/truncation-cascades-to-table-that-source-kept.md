# A migrated TRUNCATE emptied a table that the source kept

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A transaction dropped a foreign key, reloaded the parent and added the key again. Ordex lost all rows of the child.
- **Cause:** The truncation was applied with `CASCADE`.
- **Fix:** It has no `CASCADE`, and becomes a `DELETE` if Ordex refuses it.
- **Test:** `TestTruncationKeepsReferencingRows`.
- **Cost:** None.
