# Many parents fail in cascade order

- **Found by:** The developer of the cascade fixes (a model).
- **Symptom:** Foreign key actions that succeed only in PostgreSQL's order still fail above 2,048 actions.
- **Cause:** [The repetition row by row](delete-of-two-parents-fails-in-cascade-order.md) was bounded, since it delays real violations.
- **Fix:** It has no bound, and splits the batches as it goes, so it needs no more memory. Above 2,048 keys, a violation of RESTRICT is
  first tested by running all other actions in batches. If the child remains, the error stands at once.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`: "The number of actions that are repeated row by row has no limit".
- **Cost:** One statement for each row and action, also before a real violation of CHECK, NOT NULL, UNIQUE or ON UPDATE RESTRICT. In single runs on a shared machine, 2,000 parents
  with two actions took 7.2 s, and 20,000 reached a timeout of 70 s. A real violation of RESTRICT took 0.07 s with 2,000 parents and 0.55 s with 30,000.
  The keys of a statement's first actions stay in memory until all actions end.
- **Rejected:** Merging runs of rows into batches again would change the order of the next level's actions.
- **Later:** [Ranges of rows replaced the single rows and the test of RESTRICT](violation-of-foreign-key-action-is-reported-slowly.md).
