# JDBC's metadata failed or was wrong

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A serial NOT NULL column was reported without a table, as not auto-incremented and of unknown nullability. `getImportedKeys`, `getPrimaryKeys`, `getIndexInfo` and `updateRow` failed.
- **Cause:** RowDescription had no table OID or column number, and `max_index_keys` and `_pg_expandarray` did not exist.
- **Fix:** RowDescription has both for a column of a table, but not of a view. `max_index_keys` exists. `_pg_expandarray` gives 0A000.
- **Test:** `testColumnOrigins` in `sql/session`.
- **Cost:** JDBC now runs a catalog query for some result metadata, as it does on PostgreSQL.
- **Remains:** `getPrimaryKeys`, `getIndexInfo` and `updateRow` give 0A000, since `_pg_expandarray` needs composite types. `jdbc_metadata_fails_or_is_wrong.py` in testing/knownbugs shows it.
