# A prepared FETCH failed for a reused cursor name

- **Found by:** An independent tester of clients (a model).
- **Symptom:** 0A000 in psycopg once a later cursor of the same name had other columns.
- **Cause:** The columns of a FETCH were fixed at Parse.
- **Fix:** Each portal of a FETCH takes them from the cursor at Bind.
- **Test:** `testPreparedFetch` in `sql/session`.
- **Cost:** None.
