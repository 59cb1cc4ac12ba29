# The violation of a foreign key action was reported slowly

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A DELETE of 50,000 parents whose SET NULL violated a NOT NULL ran for minutes, with its locks held.
- **Cause:** [The repetition in PostgreSQL's order](many-parents-fail-in-cascade-order.md) ran one statement for each row and action.
- **Fix:** It runs ranges of rows, doubles a range after a success, and undoes and halves it after a violation. A range that queues further actions is halved too, for up to 2,048 statements.
- **Test:** `TestViolationIsFoundWithoutStatementForEachRow` in `sql/foreignkey`. `foreign_key_actions.sql` guards the order of the next level.
- **Measured:** With 20,000 parents, in two runs on a shared machine, five cases with one child took 0.11 to 0.32 s, and two with a child for each parent 1.3 to 3.2 s.
  A cascade through 20,000 rows to a nearly empty third table reached a timeout of 30 s in both. With 10,000 rows, d01c3c0 took 6.2 s for it, and this fix over 12 s.
- **Compared:** Of 450 random statements, none changed its outcome. Five succeed where PostgreSQL refuses, as on d01c3c0, since a later action removes the child that a check would find.
  They leave no orphan, and store the rows that PostgreSQL stores if its checks are deferred.
- **Cost:** [A large nested cascade can fail in its order](large-nested-cascade-fails-in-order.md), as on d01c3c0. Where every second row depends on the order, the undone ranges add
  time: one run of a script with 2,000 such parents took 15 s instead of 9 s.
- **Rejected:** Dropping the keys without a child does not help if all have one, and an earlier action can give a key a child.
