# A dropped constraint stayed enforced

- **Found by:** An independent tester of clients (a model).
- **Symptom:** Inserts failed after `DROP CONSTRAINT` of a UNIQUE that CREATE TABLE had declared twice, or of a named NOT NULL.
- **Cause:** A repeated key was merged only if the later one had no name, and the name of a NOT NULL was discarded.
- **Fix:** A named UNIQUE gives its name to the unnamed key that it repeats. A column stores the declared name of its NOT NULL, which can be dropped and renamed, and is dumped.
- **Test:** `constraint_names.sql` in `sql/ddl`.
- **Cost:** `not_null_name` in descriptors, from cluster version 3.
- **Later:** [Generated names, and two named keys with the same columns](constraint-names-differ-from-postgres.md).
