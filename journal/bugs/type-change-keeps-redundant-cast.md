# A change of type keeps a cast of a column to its old type

- **Found by:** Independent testers of [the fix for implicit casts](type-change-omits-remaining-implicit-casts.md) (models), with random changes. It precedes that fix.
- **Symptom:** `CHECK (value::int > 0)` refuses 5,000,000,000 after a change from `integer` to `bigint`. `value::date <= '2020-01-02'` accepts noon of that day after one from `date` to `timestamp`. PostgreSQL does neither.
- **Cause:** PostgreSQL does not store a cast that does nothing, and a definition is stored as it was written.
- **Tried, and undone:** da9e6dae removed such a cast in a change between numbers, texts or times, unless the new type needed it. A later change could need it, though.
  With an index on `amount::bigint % 7`, a change to `numeric` and then to `text` gave 42883, as in PostgreSQL. That had worked, and `ordex chaos` failed in 4 of 31 runs.
  A query that wrote the cast also stopped matching the index.
- **Open:** The definition does what its text says.
- **Left to try:** Remove the cast only from constraints, and keep the written text for a later change that needs it.
- **Test:** `type_change_keeps_redundant_cast.py` in testing/knownbugs, an expected failure. `TestTypeChangesKeepAWrittenCast` fails with the undone fix.
- **Cost:** None, since nothing changed.
