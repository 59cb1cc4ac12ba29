# A change of type reinterpreted the literals of constraints

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** After a change from `boolean` to `text`, a unique index `WHERE value = 't'` covered no row. After one from `timestamp` to
  `date`, `CHECK (value >= '2020-01-01 12:00')` accepted the midnight before.
- **Cause:** A definition stores a quoted literal without its type, and `ALTER COLUMN ... TYPE` bound it against the new column.
- **Fix:** The change compares each literal's old and new type. It stays as it is if the two values are casts of each other, and either the
  order is kept or only equality is tested. Otherwise it gets a cast to its old type, as in PostgreSQL, or the change fails with 42883 where
  the types have no common order.
- **First attempt:** An independent reviewer (a model) found two gaps. `amount / 100` became an integer division, so the implicit casts of
  numbers are written out where an operation would change its type. A literal that is invalid as the new type hid the later ones, so
  the expression is bound again after each round of casts. It also saw patterns and `IN` lists change with the padding of `char(n)`, so such a
  column gets PostgreSQL's cast to `text`.
- **Rejected:** Storing the types, which changes the format. Refusing whatever PostgreSQL refuses: `WHERE state = 'open'` survives a change
  between enums and text correctly.
- **Test:** `converted_literals.sql`, `TestEqualityWithLiteralSurvivesTypeChange`.
- **Cost:** None.
