# A resynchronization with a change of the table misses an open user

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After RESTART, ALTER TABLE and `setval` to the maximum, the ID of an open transaction that had only called `nextval` is repeated.
- **Cause:** The check of open users was skipped for a locked table. `ALTER COLUMN ... RESTART` and `TRUNCATE ... RESTART IDENTITY` never had it, and a fixed snapshot could precede the users' commits. A user was also announced only after its last look at the lock.
- **Fix:** One rule serves every lock of a sequence. A `setval` whose query reads tables needs a listing without users, made at least 100 ms after the fence, and a snapshot that is later than that listing or than the last write of those tables. One that reads no table is held to the same for the queries that the transaction has run, since the lock, on the tables that use the sequence. A user is exempt only if it reports a write, outside any savepoint, of a table that the migration has locked. A transaction announces its first value and then checks the lock again.
- **Test:** `TestSetvalBesideTableLockFollowsOpenUsers`, `TestSetvalAfterRestartFailsOnlyForMissedWrites`, `TestSetvalAfterRestartChecksMaximumOfEarlierStatement`. In a 40 s random load of five users and two migrators on two gateways, 53 IDs were repeated before the fix, and none after it.
- **Cost:** `ALTER SEQUENCE` in a larger transaction always takes 100 ms. Such a `setval` gives 40001 after 5 s beside a user that waits for the table's lock before its first write, and at a fixed snapshot after any write of the tables that it reads. A listed session has `written_table_ids`.
- **Rejected:** Dropping the exemption would fail the migration beside every transaction that inserts twice.
