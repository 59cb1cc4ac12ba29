# DROP INDEX broke a view that names the index

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** The drop succeeded although a view had the index in a `regclass` literal. The view then gave 42P01, and PostgreSQL could not
  load the dump.
- **Cause:** Only literals that name a table, a view or a sequence were dependencies.
- **Fix:** A statement that removes an index looks for such literals, and gives 2BP01 or cascades. A new view also depends on the index's
  table. A dump prints a name whose index is gone as a lookup at each use.
- **Test:** `stored_literals.sql`.
- **Cost:** None.
