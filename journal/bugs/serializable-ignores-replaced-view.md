# SERIALIZABLE ignored a view that was replaced

- **Found by:** An independent tester of clients (a model).
- **Symptom:** Both sides of a write skew committed if one had read a view, and the other pointed that view at another table.
- **Cause:** The validated reads were only keys of indexes.
- **Fix:** The commit of a `SERIALIZABLE` transaction that writes requires the versions of the views that it has read, with the precondition
  that written tables have.
- **Test:** `TestSerializableValidatesReads` in `sql/transaction`.
- **Cost:** Any change of such a view, also a `GRANT`, gives its concurrent readers 40001 if they write.
