# A dump with an index named like a foreign key did not restore

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `ADD CONSTRAINT` failed with 42710, since the dump creates the index first.
- **Cause:** Every index counted as a constraint of its name.
- **Fix:** Only the index of a primary key or a unique constraint does, as in PostgreSQL. Earlier dumps load too.
- **Test:** `TestIndexMayHaveNameOfConstraint`.
- **Cost:** None.
