# An unrelated view made RENAME VALUE fail

- **Found by:** an independent tester in the role of a user (a model).
- **How it showed:** `ALTER TYPE ... RENAME VALUE 'new'` gave 42803 because a view had `GROUP BY kind = 'new'`.
- **Cause:** To learn the types of literals, each was bound as a parameter of its own, so the select list no longer matched `GROUP BY`.
- **Fix:** The text is bound unchanged, before the enum changes, while the binder records the types of literals. Only views that can reach the enum are bound, without their owners' privileges.
- **Test:** `ddl/testdata/stored_literals.sql`.
- **Cost:** None.
