# The password in a variable of a DO block was logged

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** The slow log and `pg_stat_activity` showed a password that a `DO` block declared before its `ALTER ROLE`, and that of a
  refused `CREATE SUBSCRIPTION`.
- **Cause:** `Redact` cut the text after the word `PASSWORD`, knew only roles, and saw only the first 1,024 bytes.
- **Fix:** A text that sets a password or has a connection string is cut before its first string, which hides a whole block. So is a long
  block with that word in its omitted part.
- **Test:** `TestReportedTextHasNoPassword`, `TestRolesLogInAndStayApart`.
- **Cost:** Each statement of more than 1,024 bytes is searched once for the word.
