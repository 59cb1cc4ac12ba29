# Keys of grouping sets that simplify to one expression become one key

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `ROLLUP (a / 100, a / (10 * 10))`, `ROLLUP (a > 1, NOT a <= 1)` and `ROLLUP (t, t COLLATE "C")` repeat the detail row in place of a subtotal. `SELECT NOT a <= 1 ... GROUP BY a <= 1` gave 42803.
- **Cause:** Keys are recognized by their bound expression, and binding folds constants, merges `NOT` into its operand and removes `COLLATE`.
- **Fix:** A `NOT` of a group key is never merged, which ends the 42803.
- **Open:** Two keys that simplify to one expression still merge. For the same reason, `SELECT NOT a <= 1 ... GROUP BY a > 1` gives rows, where PostgreSQL gives 42803.
- **Failed attempt:** If two keys read one column, 20d78be1 wrapped each such form of a key in an identity function, and recognized it elsewhere by its syntax.
  An independent tester of that fix (a model) found that another spelling in the select list, such as `10::int4` for `CAST(10 AS integer)` or `pg_catalog.abs` for `abs`,
  then gave 42803, in a view of 0.4 too, or NULL in a subtotal if the column was also a key. Those queries have a use, whereas the old bug needs two keys with equal values, so it was undone.
  Marking those forms anywhere in the select list failed too: PostgreSQL itself takes `a / (10 * 10)` for the key `a / 100` if no key is written so.
- **Left to try:** Binding the keys first, and marking forms only if two of them turn out equal.
- **Test:** `keys.sql` in testing/differential. `simplified_keys_of_grouping_sets_merge.py` in testing/knownbugs is an expected failure.
- **Cost:** None.
