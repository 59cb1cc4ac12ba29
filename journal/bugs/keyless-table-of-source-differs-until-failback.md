# A table without a key differs in the source until the failback

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After Ordex deleted 1.00, the source had deleted 1.0, and kept 1.00 until `failback` [corrected it](source-deletes-wrong-row-of-keyless-table.md).
- **Cause:** PostgreSQL's subscriber takes the first row that is equal by the default operator of each type.
- **Open:** Three fixes were tried with PostgreSQL 14 and 18. None was kept.
- **First attempt:** Ordex sent each old row as an insert into a second published table, and the new row as an ordinary insert. A trigger in the source deleted the row with the same text.
  It is in the commit "Try deletions of keyless tables as inserts into a second table". The source then stayed equal with 1.00, a `tsquery` and a new column, and the script passed. But:
  - From version 16 on, the trigger runs as the owner of the second table. On 18, `ALTER TABLE ... OWNER` of the first stopped the whole subscription with "permission denied".
    That is worse than the bug, which `failback` corrects. With a superuser as that owner, the triggers of the first table would run as a superuser.
  - A replica trigger of the table saw an update as `DELETE` and `INSERT`. A table that is published after the cutover has no second table, and so keeps the bug.
  - An update of 5,000 rows arrived after 1.2 to 1.6 s instead of 0.4 to 0.9 s (four runs each, on a busy machine).
- **Second attempt:** An index in the source whose operator class compares `numeric` by its text. On 18 the right row was deleted, unless the table had an earlier index, which the subscriber prefers.
  14 uses no index, and deleted the wrong row.
- **Rejected:** Refusing `cutover --failback`. Any table without a key can get a new column, so that would refuse each of them, also a log that only gets inserts.
  An error in the source at an ambiguous row would stop the subscription for all tables.
- **Third attempt:** The first with the trigger on the table itself. A row of a second table marks the next insert as a deletion. It was written in SQL, with PostgreSQL as the publisher,
  and gave the same results on 14 and 18. It deleted 1.00 and kept 1.0, also after `ALTER TABLE ... OWNER`. But `DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL` leave a replica trigger
  inactive for subscriptions, and a deletion of 3 then inserted a second 3. When the marker's trigger checked for that, the subscription stopped for all tables. Both are worse than the bug.
- **Left to try:** A column with a row ID in both databases. `SELECT *` would show it, so it changes the application's results.
- **Test:** `keyless_table_of_source_differs_until_failback.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
