# Generated NOT NULL names enlarged the catalog

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Each NOT NULL added its name to the descriptor, and CREATE TABLE was three times slower at 2,000 tables.
- **Cause:** [Generated names](constraint-names-differ-from-postgres.md) were stored, and chosen by sorting all tables and collecting all their names.
- **Fix:** A descriptor omits default names, and has one flag instead. A table keeps its names sorted, so only those with the new table's prefix are read.
- **Test:** `TestDefaultNotNullNamesAreNotStored` in `sql/catalog`.
- **Cost:** 13 bytes for each new table with a NOT NULL. Tables of d01c3c0 and of its backups do not grow. In one run beside a build without generated names, on a shared machine,
  the last 400 of 2,000 tables took 2.2 s against 1.6 s. With only a filter by prefix, they took 4.3 s against 2.0 s.
- **Rejected:** Without the flag, `DROP CONSTRAINT IF EXISTS` could not tell a new NOT NULL from an earlier one, which it must skip.
