# Grouping sets confused a USING column with the COALESCE of its sides

- **Found by:** An independent reviewer of [the fix that relates them](full-join-hides-relations-of-its-columns.md) (a model). No release has it.
- **Symptom:** With `GROUPING SETS (coalesce(a.k, b.k), k)` over a `FULL JOIN`, `k + 1` was NULL in the rows that had `k`.
- **Cause:** Both keys expand to the same expression, and each reference took the first.
- **Fix:** A reference prefers the key that is written as it is.
- **First attempt:** Making them one key. PostgreSQL keeps two.
- **Test:** The queries of `full_orders` in `reports.sql`.
- **Cost:** None. Where both are keys, PostgreSQL 18 reads the first in `HAVING` and `GROUPING`, and missorts by them. Ordex imitates neither.
