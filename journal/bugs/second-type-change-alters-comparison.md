# A second change of type alters a comparison with a constant

- **Found by:** The developer and an independent tester of [the fix for redundant casts](type-change-keeps-redundant-cast.md) (models), with chains of changes beside PostgreSQL. With a written cast it is a regression of that fix.
- **Symptom:** After changes from `text` to `char(3)` to `varchar`, `CHECK (value <> 'a')` refused `'a '`. After changes from `numeric` to `integer` to `text`, `CHECK (value::numeric IN (1, 2))` refused `'1.0'`. PostgreSQL accepts both.
- **Cause:** PostgreSQL stores the type of a constant. A definition has none, so after the first change the constant has the column's new type.
- **Fix:** A change from `text` to `char(n)` casts an operand beside a literal to `text`, in constraints and in the indexes that had a redundant cast.
  When a fraction becomes an integer, its redundant cast beside constants becomes the one that PostgreSQL adds, to `numeric` or `double precision`.
- **Tried:** The same for a `real` beside a quoted literal or before `IN`, with a cast to `real` or to `double precision`. Each made other chains differ that had not.
- **Open:** Other indexes, since a query or an `ON CONFLICT` without the cast would no longer match them. Also those forms of `real`.
  No fix was attempted for `CASE value WHEN`, or for a fraction that is compared with an integer column.
- **Measured:** Before the fix for redundant casts, 457 of 2,475 random changes of expressions with casts differed from PostgreSQL's. Before the fix for fractions, 9 did.
- **Left to try:** Writing the old type on each constant of such a comparison.
- **Test:** `converted_literals.sql`, which fails without the fix. `second_type_change_ignores_trailing_spaces.py` in testing/knownbugs is an expected failure.
- **Cost:** Such a constraint shows the cast in its definition, as in PostgreSQL.
