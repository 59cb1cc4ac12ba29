# Dropping a new schema dropped another transaction's committed table

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A transaction created a schema, and another committed one of the same name with a table. The first dropped its own with
  `CASCADE`, and committed: the table was gone. A rename moved it.
- **Cause:** `Rebase` hid the other schema and left the duplicate to the commit, which by then lacked that name. Members find their schema
  by name.
- **Fix:** `Rebase` fails with 42P07, 42P06 or 42710 if a committed entry or index has a name that the transaction has added. A statement
  that learns of it after a lock wait starts again.
- **Test:** `TestTransactionCannotChangeAnotherOwnerOfItsName`, for every kind of entry.
- **Cost:** Such a transaction fails at its next statement, even if it would have dropped its object.
