# PostgreSQL refuses the dump of an index on a cast of an array

- **Found by:** An independent tester of the operator's tools (a model). Release 0.4 has it too.
- **Symptom:** PostgreSQL gives 42P17 for a dumped index on `tags::text`, and `dump` does not name it. Ordex loads the dump.
- **Cause:** The casts between an array and text, and from text to an interval, are immutable in Ordex and stable in PostgreSQL.
- **Open:** No fix was attempted. Making them stable would refuse indexes that work, and the catalog does not show `dump` the types of a cast's operand.
- **Left to try:** Let the gateway list such indexes for `reportUnportableObjects`.
- **Test:** `dump_with_index_on_array_cast_does_not_load_in_postgres.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
