# A change from char(n) to text or varchar made a CASE compare trailing spaces

- **Found by:** An independent reviewer of [the fix for implicit casts](type-change-omits-remaining-implicit-casts.md) (a model), with random changes. It precedes that fix.
- **Symptom:** `CASE WHEN ... THEN value ELSE 'a' END <> '2'` accepted `'2 '` after the change. PostgreSQL refuses it.
- **Cause:** PostgreSQL has stored the literal as a `char(n)`, and the first branch, which is `ELSE` in a `CASE`, decides between text types.
- **Fix:** If that branch is a literal or absent, the changed branches are cast to `char(n)`.
- **Test:** `converted_literals.sql`, which fails without the fix.
- **Cost:** None.
