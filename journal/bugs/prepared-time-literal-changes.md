# A time literal of a prepared statement changed between executions

- **Found by** the review of the documented differences from PostgreSQL.
- **How it showed:** `'now'` advanced, and a `timestamptz` literal without a zone followed each later `SET TIME ZONE`. PostgreSQL fixes both when it prepares the statement.
- **Cause:** sessions share plans, so such a literal is parsed at each execution.
- **Fix:** a prepared statement keeps the time and zone of its preparation, in which its own literals are parsed. Literals of stored definitions and parameters are not affected.
- **Test:** `session/testdata/prepared_literals.sql`.
- **Cost:** a program that relied on the documented behavior must write `now()`. PostgreSQL reads the literal again when it happens to invalidate the plan; Ordex never does.

## Reverted

The change was commit 6bfaf9d, and is not in the product. The manual of d01c3c0 promises that a prepared `'now'` is read at each execution.
Drivers prepare statements without being asked, so a program that follows that manual would have stored a stale time without an error.
The documented difference stays.
