# A child committed after its locked parent was deleted

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** `INSERT INTO child SELECT ... FROM parent FOR KEY SHARE` held no lock of a parent that had been updated since the snapshot. A
  deletion of the parent and the insert both committed.
- **Cause:** One lock request had the parent's key twice: as the statement's lock and as a referenced key. The leader gave up the reference
  for its newer version, and removed the lock that both shared.
- **Fix:** The leader keeps the lock of a referenced key that the request also locks. The other releases of a request concern its only key, or a key that it could not
  have locked before. Keeping the lock of every referenced key [was wrong](foreign-key-accepts-reinserted-parent.md).
- **Test:** `a parent that the statement locks stays locked ...` in `sql/transaction/testdata/foreign_keys.txt`.
- **Cost:** None.
