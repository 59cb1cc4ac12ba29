# Ordex accepts writes after a failback

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** An insert into Ordex after `migrate failback` committed, and the source lacked it.
- **Cause:** `failback` infers from a quiet period that no write will follow.
- **Fix:** One transaction locks the tables that are in both databases, sets their option `read_only`, compares the rows and ends the migration. A failure
  or a kill rolls it back, so Ordex stays writable. `cancel` resets the option.
- **Rejected:** `default_transaction_read_only` misses open sessions, and a switch for the database would stop the tables that only Ordex has.
- **Test:** `TestTargetRefusesWritesAfterFailback`, `TestReadOnlyTableRefusesWrites` and `TestOptionsOfFailbackWaitForVersion5`.
- **Cost:** A field in the table's descriptor, which needs cluster version 5. Writers wait during the comparison.
