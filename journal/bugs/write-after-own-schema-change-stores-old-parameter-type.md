# After its own schema change, a transaction stored a parameter of the former type

- **Found by:** An independent tester of [the fix for parameters](unnamed-write-stores-wrong-value-after-type-change.md) (a model).
- **Symptom:** After a TRUNCATE of another table, a prepared UPDATE stored a wrong time beside another session's `ALTER COLUMN ... TYPE`.
- **Cause:** That fix blamed a change of types on the transaction itself whenever it had changed the schema.
- **Fix:** It blames another transaction whenever the committed catalog has changed since the statement was prepared.
- **Test:** `testDescribedParameterOfOldType` in `sql/transaction`.
- **Cost:** A transaction that changes a parameter's type itself can get 40001 if another changes [a name or a type](own-type-change-gives-40001.md) between its Parse and its Execute.
