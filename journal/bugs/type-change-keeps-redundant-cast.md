# A change of type kept a cast of a column to its old type

- **Found by:** Independent testers of [the fix for implicit casts](type-change-omits-remaining-implicit-casts.md) (models), with random changes. It precedes that fix.
- **Symptom:** `CHECK (value::int > 0)` refused 5,000,000,000 after a change from `integer` to `bigint`. `value::date <= '2020-01-02'` accepted noon of that day after one from `date` to `timestamp`. PostgreSQL does neither.
- **Cause:** PostgreSQL does not store a cast that does nothing, and a definition is stored as it was written.
- **Tried, and undone:** da9e6dae removed such a cast, unless the new type needed it. A later change could need it, though.
  With an index on `amount::bigint % 7`, a change to `numeric` and then to `text` gave 42883, as in PostgreSQL. That had worked, and `ordex chaos` failed in 4 of 31 runs.
- **Fix:** The cast becomes one to the new type, which again does nothing, and so is there for a later change. If the expression does not bind without it, it stays.
  An index also keeps it between `text` and `varchar`, where it has no effect, and for types such as `jsonb`.
- **Rejected:** Leaving indexes as they were, so that queries with the cast still match. A unique index then accepted other rows than PostgreSQL's, and any index refused large values after a widening.
  Keeping the cast in an index when an integer is narrowed: the next widening had the bug again.
- **Measured:** 3,270 random changes, in chains of up to three, beside PostgreSQL 18. Before, 565 accepted other rows, and now 9, each after an earlier change of that column.
  Six went from a fraction to an integer to a text, and three from `text` to `char(n)` to `varchar`: see [their entry](second-type-change-alters-comparison.md).
- **Test:** `converted_literals.sql`, which fails without the fix, and `TestTypeChangesKeepAWrittenCast` and `TestTypeChangeKeepsTheCastsThatItNeeds` for later changes.
- **Cost:** As in PostgreSQL, a query that writes the old cast no longer matches the index. The index of `ordex chaos` now has a cast that no change removes.
