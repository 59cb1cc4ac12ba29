# A second change of type alters a comparison with a constant

- **Found by:** The developer and an independent tester of [the fix for redundant casts](type-change-keeps-redundant-cast.md) (models), with chains of changes beside PostgreSQL. With a written cast it is a regression of that fix.
- **Symptom:** After changes from `text` to `char(3)` to `varchar`, `CHECK (value <> 'a')` refused `'a '`. After changes from `numeric` to `integer` to `text`, `CHECK (value::numeric IN (1, 2))` refuses `'1.0'`. PostgreSQL accepts both.
- **Cause:** PostgreSQL stores the type of a constant. A definition has none, so after the first change the constant has the column's new type.
- **Fix:** A change from `text` to `char(n)` casts an operand beside a literal to `text`, in constraints and in the indexes that had a redundant cast.
- **Open:** Other indexes, since a query or an `ON CONFLICT` without the cast would no longer match them. Also `CASE value WHEN`, and the numbers, for which no fix was attempted.
  9 of 2,475 random changes of expressions with casts differ from PostgreSQL's, all with numbers. One of them is refused with 42883. Before the fix for redundant casts, 457 differed.
- **Left to try:** Writing the old type on each constant of such a comparison.
- **Test:** `converted_literals.sql`, which fails without the fix.
- **Cost:** Such a constraint shows the cast in its definition, as in PostgreSQL.
