# A cascade moved a child whose parent did not exist

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A statement inserted a child, and a write in its `WITH` clause changed the parent's key. The cascade moved the new child,
  where PostgreSQL gives 23503.
- **Cause:** All checks of a statement ran after all its actions. PostgreSQL checks a child before the actions of later rows.
- **Fix:** Each written key records how many rows with an action precede it. The keys that have no parent before the first action are
  checked at that position among the actions.
  So are all keys whose parents an action can remove, and the remaining ones before the next level of actions. The first fix lacked that, as an
  independent tester showed with a cascade of two levels.
- **Test:** The last statements of `sql/mutation/testdata/foreign_key_actions.sql`.
- **Cost:** A statement that writes children before rows with an action looks their parents up twice.
