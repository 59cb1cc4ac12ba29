# A dump did not name an index that casts a text constant to an interval or an array

- **Found by:** An independent tester of [the fix for casts in indexes](dump-with-index-on-array-cast-does-not-load-in-postgres.md) (a model).
- **Symptom:** PostgreSQL refuses a dumped index with `'1 day'::text::interval` or `'{a}'::text::text[]`, and `dump` did not name it. Ordex loads the dump.
- **Cause:** `HasStableCastInPostgres` reads the bound expression, where such a cast looks like a literal.
- **Fix:** The gateway also looks at each cast in the stored definition whose operand has a type.
- **Test:** `TestDumpNamesExactlyTheIndexesThatPostgresRefuses`, which fails without the fix.
- **Cost:** A dump parses and binds each expression of an index (not timed).
