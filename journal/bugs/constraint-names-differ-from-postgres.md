# NOT NULL has no generated name

- **Found by:** The developer of the fix for dropped constraints (a model).
- **Symptom:** `DROP CONSTRAINT t_c_not_null` fails, and two named UNIQUE constraints on the same columns are not merged.
- **Cause:** [An earlier fix](dropped-constraint-stays-enforced.md) stored only declared names, and kept both keys for the sake of old dumps.
- **Fix:** A new NOT NULL stores PostgreSQL's generated name, and gives it up to a constraint that takes it. An older one answers to
  the name that it would get, except with `IF EXISTS`.
- **Test:** `constraint_names.sql` in `sql/ddl`.
- **Cost:** [A flag in the descriptor, and a pass over the schema's tables](not-null-names-enlarge-catalog.md).
  A dump states the name if the table or column has been renamed.
- **Rejected:** Deriving every name: a repeated `DROP CONSTRAINT IF EXISTS t_c_not_null`, meant for a temporary CHECK, would drop the NOT NULL.
- **Named keys:** Merging them was first [undone](table-restore-refuses-earlier-foreign-key.md), since psql then lost one from a dump. They are now merged,
  except in dump mode, or if psql sends the exact layout of a dump of d01c3c0. The tests are `client_migrations.sql` and `TestKeysOfEarlierReleasesAreAcceptedInDumps`.
