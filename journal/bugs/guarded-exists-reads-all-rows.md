# A guarded EXISTS read all its rows

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** After OR or in CASE, a volatile EXISTS took a lock or a sequence value for each row, or gave 53200.
- **Cause:** The guard made the uncorrelated subquery a buffered input, which is filled before its first row is read.
- **Fix:** A materialized input of EXISTS whose columns are not read gets LIMIT 1.
- **Test:** `guards.sql` in `testing/differential`, and `TestSubqueryLocksTheRowsThatItSelects` in `sql/session`.
- **Cost:** None.
