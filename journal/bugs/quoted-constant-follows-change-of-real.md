# A quoted constant follows a change between real and numeric

- **Found by:** The developer of [the fix for several changes of type](second-type-change-alters-comparison.md), and confirmed by an independent tester of it (models). Release 0.4 has it too.
- **Symptom:** After a change from `real` to `numeric`, `CHECK (rate > '0.1')` accepts 0.1000000001, which PostgreSQL refuses. After the reverse change, a unique index with `WHERE amount <= '0.1'` refuses two rows with 0.1, which PostgreSQL accepts.
- **Cause:** PostgreSQL stores the constant with the column's old type, and after the change compares both as `double precision`. A definition stores no type for it, so it gets the new one.
- **Open:** No fix was attempted. PostgreSQL's cast was rejected, since `CHECK (value = '2.1')` would then refuse its own rows, as it does there. So changes that work today would fail.
- **Test:** `quoted_constant_follows_change_of_real.py` in testing/knownbugs is an expected failure.
- **Cost:** None, since nothing changed.
