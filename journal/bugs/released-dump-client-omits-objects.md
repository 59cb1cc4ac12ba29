# The dump client of cdcf252 omitted objects of a newer cluster

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Its dump exited with 0, but had no foreign keys, views, sequences or roles.
- **Cause:** That client sends no version, and the gateway still answered its queries.
- **Fix:** The gateway refuses to prepare the exact text of that client's first query in a read-only transaction. Renaming the column that it reads was rejected: that is documented, and the client of d01c3c0 reads it too.
- **Test:** `TestObsoleteDumpClientIsRefused`.
- **Cost:** Another program that prepares the same text in a read-only transaction is refused too.
