# NOT NULL has no generated name

- **Found by:** The developer of the fix for dropped constraints (a model).
- **Symptom:** `DROP CONSTRAINT t_c_not_null` fails, and two named UNIQUE constraints on the same columns are not merged.
- **Cause:** [An earlier fix](bug-dropped-constraint-stays-enforced.md) stored only declared names, and kept both keys for the sake of old dumps.
- **Fix:** A new NOT NULL stores PostgreSQL's generated name, and gives it up to a constraint that takes it. An older one answers to
  the name that it would get, except with `IF EXISTS`. Named keys are merged unless `ordex.dump_mode` is on.
- **Test:** `constraint_names.sql` and `TestDumpModeAcceptsKeysOfEarlierReleases` in `sql/ddl`.
- **Cost:** One name in the descriptor for each NOT NULL, from cluster version 3, and a pass over the schema's columns to choose it. Not timed.
  A dump states the name if the table or column has been renamed.
- **Rejected:** Deriving every name: a repeated `DROP CONSTRAINT IF EXISTS t_c_not_null`, meant for a temporary CHECK, would drop the NOT NULL.
