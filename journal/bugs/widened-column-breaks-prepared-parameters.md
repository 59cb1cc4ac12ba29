# Widening a column broke prepared statements

- **Found by** an independent tester of clients (a model).
- **How it showed:** each statement with a parameter for the column gave 0A000.
- **Cause:** replanning inferred the parameter types again, and required the old ones.
- **Fix:** if they differ, the statement is planned with the types of its first description.
- **Test:** `testWidenedParameter`.
- **Cost:** as in PostgreSQL, such a parameter keeps its narrow range until the statement is prepared again.
