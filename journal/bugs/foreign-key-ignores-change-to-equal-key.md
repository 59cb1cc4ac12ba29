# A foreign key ignored a change to an equal key

- **Found by:** An independent tester who ran adapted test suites (a model).
- **Symptom:** A change from '30 days' to '1 month', or from 7.5 to 7.50, ran no ON UPDATE action.
- **Cause:** The recorder compared the parent's keys with the type's equality.
- **Fix:** It compares their representations. Such an update also takes the row's UPDATE lock, so that it waits for new children.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`. `sql/transaction/testdata/foreign_keys.txt`: "a change to an equal
  key waits for a new child".
- **Cost:** None measurable; not timed.
