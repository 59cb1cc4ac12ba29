# Overriding user value discards serial value

- **Found by** an independent tester (a model) of clients.
- **Symptom:** INSERT ... OVERRIDING USER VALUE silently replaces the given value of a serial column with the sequence's next one; PostgreSQL stores the given value.
- **Cause, from reading:** planner/insert.go:121 treats a serial column as an identity column (no check of SequenceObject.IsSerial). Same mistake: ddl/identity.go:67 accepts SET GENERATED ALWAYS, SET INCREMENT and RESTART on a serial column (PostgreSQL: 55000), and ddl/alter_table.go:164 (serial_column_cannot_drop_not_null).
- **Fix:** The clause skips a serial column. cdcf252 stored a serial column exactly as an identity column, and documented that, so those remain identity columns.
- **Test:** `column_kinds.sql` in `sql/pgcatalog`. **Cost:** None.
