# NOT NULL has no generated name

- **Found by:** The developer of the fix for dropped constraints (a model).
- **Symptom:** `DROP CONSTRAINT t_c_not_null` fails, and two named UNIQUE constraints on the same columns are not merged.
- **Open:** See [the fix that left them](bug-dropped-constraint-stays-enforced.md).
- **Test:** `constraint_names_differ_from_postgres.py` in testing/knownbugs, an expected failure.
