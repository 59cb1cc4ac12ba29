# A cutover succeeded after a recovery had discarded applied rows

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `admin recover` discarded commits during a migration, but none of the group with `ordex_migration.state`. `start` went on, and `cutover` reported
  success, fenced the source and dropped the slot, with 612 of 1,212 rows. Release 0.4 has it too.
- **Cause:** The applied position commits with its rows, but a recovery loses parts of transactions. Nothing tied the state to recoveries.
- **Fix:** The state has the cluster's ID and its position at the start. `ordex_last_recovery()` gives that of the last recovery, which `start` checks about once a second while it applies,
  and `cutover` also in its last transaction. A restore or a standby is consistent, and the slot's position shows whether it is behind. It may be the copy of a recovered cluster,
  though, so under another or an unknown ID `cutover` compares all rows. `failback` already failed, since its slot is invalid or missing.
- **Rejected:** A slot in Ordex as a marker, which would retain every change of the migration. Always comparing the rows, which would lengthen every pause.
- **Test:** `target_history_test.go` in `tools/migrate`.
- **Cost:** One call to meta a second. A recovery that lost nothing of the migration stops it too. The comparison lengthens the pause in another cluster and with release 0.4.
  After a later recovery, a repeated `cutover` does its work, but fails.
