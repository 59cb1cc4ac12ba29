# A change of type kept a cast of a column to its old type

- **Found by:** An independent reviewer of [the fix for implicit casts](type-change-omits-remaining-implicit-casts.md) (a model), with random changes. It precedes that fix.
- **Symptom:** `CHECK (value::int > 0)` refused 5,000,000,000 after a change from `integer` to `bigint`. `value::date <= '2020-01-02'` accepted noon of that day after one from `date` to `timestamp`. PostgreSQL does neither.
- **Cause:** PostgreSQL does not store a cast that does nothing, and a definition is stored as it was written.
- **Fix:** A change between numbers, texts or times removes such casts, unless the expression needs one for the new type, where PostgreSQL refuses the change.
- **Test:** `converted_literals.sql`, which fails without the fix.
- **Cost:** As in PostgreSQL, a query that writes the cast no longer matches such an index.
