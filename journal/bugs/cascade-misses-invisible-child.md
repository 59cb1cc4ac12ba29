# A cascade missed an invisible child when keys were reused

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** At REPEATABLE READ, `SET id = id - 1` left a child that was newer than the snapshot attached to another parent.
- **Cause:** The search for invisible children ran after the action, and so had to skip the keys that some parent had again.
- **Fix:** The children are counted at a new snapshot before the action. If the action finds fewer, it gives 40001.
- **Test:** `sql/transaction/testdata/foreign_keys.txt`: "a cascade that reuses keys meets a child that is newer than its
  snapshot".
- **Cost:** The count replaces the search, but reads the children while they exist. SET DEFAULT runs both.
