# Rare definitions differ from PostgreSQL

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** Four rare definitions are accepted or refused unlike in PostgreSQL. None stores or returns a wrong row.
- **Cause:** The sequence of a column took the column's type. Only CREATE TABLE checked the casts of a foreign key, for the sake of old dumps.
  The fields of a row shared one collation, as did an aggregate and its ORDER BY. Stored expressions know only the enums of their columns.
- **Fix:** `ALTER SEQUENCE ... AS` [stores the type in a serial column](altered-sequence-type-revokes-serial-inserts.md).
  Collations are compared field by field. A cast to the enum of no column gives 0A000 instead of 42704,
  except in dump mode: the first attempt changed it there too, and so broke `TestTableWithUnboundCheckIsRestored`.
- **Test:** `rare_definitions.sql` and `TestEnumOfNoColumnIsUnsupportedInDefinitions` in `sql/ddl`.
- **Cost:** One field in the descriptor of such a column.
- **Foreign keys:** Refusing `numeric` to `integer` was first [undone](table-restore-refuses-earlier-foreign-key.md), since that broke restores. It is now refused,
  except in dump mode, or if psql sends the exact layout of a dump of d01c3c0. The tests are `client_migrations.sql` and `TestKeysOfEarlierReleasesAreAcceptedInDumps`.
- **Identity columns:** Their sequence cannot leave its table, so from cluster version 3 on the column stores the sequence's type, until its own type
  changes. A dump follows the table with `ALTER SEQUENCE ... AS`. A value that does not fit the column gives 22003, where PostgreSQL 18 stores
  it without an error. At version 2, `AS` has no effect on such a sequence. The tests are `rare_definitions.sql`, `TestIdentityValueBeyondColumnTypeIsRefused`
  and `TestTypesOfIdentitySequencesAreRestored`, and the cost is one field in the descriptor.
