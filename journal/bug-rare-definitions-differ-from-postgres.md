# Rare definitions differ from PostgreSQL

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** Four rare definitions are accepted or refused unlike in PostgreSQL. None stores or returns a wrong row.
- **Cause:** The sequence of a column took the column's type. Only CREATE TABLE checked the casts of a foreign key, for the sake of old dumps.
  The fields of a row shared one collation, as did an aggregate and its ORDER BY. Stored expressions know only the enums of their columns.
- **Fix:** `ALTER SEQUENCE ... AS` makes a serial column's sequence an object of its own. Every new foreign key is checked unless
  `ordex.dump_mode` is on. Collations are compared field by field. A cast to the enum of no column gives 0A000 instead of 42704,
  except in dump mode: the first attempt changed it there too, and so broke `TestTableWithUnboundCheckIsRestored`.
- **Test:** `rare_definitions.sql`, `TestDumpModeAcceptsKeysOfEarlierReleases` and `TestEnumOfNoColumnIsUnsupportedInDefinitions` in `sql/ddl`.
- **Cost:** `ALTER TABLE` refuses a key such as `numeric` to `integer`, which it accepted. Existing keys stay.
- **Remains:** The sequence of an identity column cannot leave its table, so it keeps the column's type. Refusing `AS` would fail a
  migration that widens the sequence before the column. `rare_definitions_differ_from_postgres.py` in testing/knownbugs shows it.
