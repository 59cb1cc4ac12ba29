# A variable of a DO block parsed the labels of an outdated enum

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** After the block had renamed labels, `state := 'open'` stored another label. Expressions printed and compared the former ones.
- **Cause:** A variable kept the version of its type from its declaration.
- **Fix:** Each read and assignment resolves the type again. Values are keys, which a rename keeps.
- **Rejected:** Converting parameters by label, which fails after `RENAME VALUE`.
- **Test:** `do_blocks.sql`.
- **Cost:** At `READ COMMITTED`, a use of an enum variable can take the snapshot of the next statement.
