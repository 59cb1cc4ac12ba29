# CREATE TABLE refused a default that names its own sequence

- **Found by:** The developer (a model) of [an earlier fix](insert-evaluates-serial-after-other-columns.md), and an independent tester of clients (a model).
- **Symptom:** 42P01 for `CREATE TABLE t (id serial, copy int DEFAULT currval('t_id_seq'))`. If a later schema of the search path had such a sequence, the
  default used that one.
- **Cause:** Defaults were bound before the table, which holds its sequences, was in the catalog.
- **Fix:** A default that names a relation is bound afterwards. Dumps were not affected, since they set such defaults with `ALTER TABLE`.
- **Test:** `rare_definitions.sql` in `sql/ddl`, and `TestDefaultThatNamesOwnSequenceIsRestored` in `tools/dump`.
- **Cost:** Such a default is bound twice.
