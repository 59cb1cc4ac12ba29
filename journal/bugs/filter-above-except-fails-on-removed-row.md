# A condition outside an EXCEPT failed for a row that it removes

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `SELECT * FROM (SELECT code FROM items EXCEPT SELECT 'n/a') s WHERE code::int > 5` gave 22P02.
- **Cause:** `EXCEPT` is a grouping of the union of its branches, and a condition on the group keys moved into those. PostgreSQL moves none into an `EXCEPT`.
- **Fix:** Its result is a boundary for expressions that can fail, as that of a materialized `WITH` query is. Other conditions still enter it.
- **Test:** `evaluation.sql` in testing/differential.
- **Cost:** Such a condition no longer narrows the scans of the branches.
