# Keys of grouping sets that simplify to one expression became one key

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `ROLLUP (a / 100, a / (10 * 10))`, `ROLLUP (a > 1, NOT a <= 1)` and `ROLLUP (t, t COLLATE "C")` repeated the detail row in place of a subtotal. `SELECT NOT a <= 1 ... GROUP BY a <= 1` gave 42803.
- **Cause:** Keys are recognized by their bound expression, and binding folds constants, merges `NOT` into its operand and removes `COLLATE`.
- **Fix:** If two keys of grouping sets read one column, each such form that a key has is kept apart by an identity function, or by not merging the `NOT`. A `NOT` of a group key is never merged.
- **Tried:** Marking those forms anywhere in the select list. PostgreSQL itself takes `a / (10 * 10)` for the key `a / 100` if no key is written so.
- **Test:** `keys.sql` in testing/differential.
- **Cost:** With such keys the select list must write a key's form as `GROUP BY` does, as in PostgreSQL.
