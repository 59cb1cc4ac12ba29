# A dump does not name an index that casts a text constant to an interval or an array

- **Found by:** An independent tester of [the fix for casts in indexes](dump-with-index-on-array-cast-does-not-load-in-postgres.md) (a model).
- **Symptom:** PostgreSQL refuses a dumped index with `'1 day'::text::interval` or `'{a}'::text::text[]`, and `dump` does not name it. Ordex loads the dump.
- **Cause:** `HasStableCastInPostgres` reads the bound expression, where such a cast looks like a literal.
- **Open:** No fix was attempted.
- **Left to try:** Look for the cast in the stored definition.
- **Test:** `dump_does_not_name_index_with_cast_of_text_constant.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
