# A block committed after losing its table lock if its only query unlocked an advisory lock

- **Found by:** An independent tester of the core (a model). Release 0.4 has it too.
- **Symptom:** After `BEGIN; LOCK TABLE t`, a pause of the gateway and another session's write, `SELECT v, pg_advisory_unlock(1) FROM t` read that write, and `COMMIT` succeeded.
- **Cause:** An unlock in the first query exempts the transaction from the confirmation of its locks, so that a session can unlock lost locks one by one. `LOCK TABLE` uses no snapshot, so the query after it counted as the first.
- **Fix:** The exemption does not apply after `LOCK TABLE`.
- **Test:** `TestAdvisoryUnlockDoesNotHideALostTableLock`, which fails without the fix.
- **Cost:** One call of meta at the commit of such a block.
