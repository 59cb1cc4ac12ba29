# JDBC's metadata failed or was wrong

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A serial NOT NULL column was reported without a table, as not auto-incremented and of unknown nullability. `getImportedKeys`, `getPrimaryKeys`, `getIndexInfo` and `updateRow` failed.
- **Cause:** RowDescription had no table OID or column number, and `max_index_keys` and `_pg_expandarray` did not exist.
- **Fix:** RowDescription has both for a column of a table, but not of a view. `max_index_keys` exists. So does `pg_class.relpages`, which is 0.
  The fields of `_pg_expandarray` can be read in a select list, or from a qualified column of a subquery. Each is a slot of its own, and any other use gives 0A000.
- **Test:** `testColumnOrigins` in `sql/session`, `expanded_arrays.sql` and `TestWholeRecordOfExpandedArrayIsUnsupported` in `sql/pgcatalog`.
- **Cost:** JDBC now runs a catalog query for some result metadata, as it does on PostgreSQL.
- **Rejected:** The record as text, which would sort and convert to JSON wrongly.
