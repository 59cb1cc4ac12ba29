# A DELETE of two parents failed in the order of its actions

- **Found by:** An independent tester (a model).
- **Symptom:** It gave 23001 or 23514 for a child that the first parent's cascade would have deleted.
- **Cause:** Each action runs for a batch of keys. PostgreSQL runs all actions of one row before those of the next.
- **Fix:** If an action violates a constraint, and the order could matter, the actions are undone and repeated row by row.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`: "The actions succeed only row by row".
- **Cost:** 8 bytes for each key with an action. A real violation is reported later, after one statement for each earlier row and
  action.
  That happens only if another action can change the child. A script that reached the limit took 26 s on a shared machine, and 10 s
  with 200 parents, both with the start of the servers.
- **Later:** [The limit of 2,048 such statements was removed](many-parents-fail-in-cascade-order.md).
