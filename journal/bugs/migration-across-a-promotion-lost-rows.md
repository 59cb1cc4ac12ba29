# A migration across a promotion lost rows

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** A `REPEATABLE READ` transaction that began on a standby changed a column's type or created an index after the promotion. The
  rows that the standby had applied since its snapshot were lost.
- **Cause:** Writes were refused only while the cluster was a standby. Meta does not record which tables a replay writes, so it accepted the
  schema change.
- **Fix:** A transaction stays read-only if its `BEGIN` or its snapshot precedes the promotion, as in PostgreSQL.
- **Test:** `TestTransactionFromBeforeAPromotionStaysReadOnly`.
- **Cost:** On a standby, `BEGIN` makes one call to meta.
