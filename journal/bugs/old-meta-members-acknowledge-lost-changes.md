# Old members of meta acknowledged changes that were then lost

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** After `admin recover`, the recovered members stopped and three old ones started. A restarted gateway ran `CREATE TABLE` and `REVOKE`
  through them, and both were lost when the recovered members returned.
- **Cause:** A gateway keeps the highest timeline only in memory, and a catalog change needs no store.
- **Fix:** Each recovery of meta changes the list of dropped groups, which stores save with a timestamp of the new history. A new leader asks up to
  nine stores, and serves nothing if one is 2^27 timestamps ahead, which only a recovery causes. If most do not answer in 0.5 s, it serves and goes on
  asking.
- **Rejected:** Waiting for the stores without a limit: a store that restarts answers only after meta has registered it, and schema changes and reads
  of other groups must continue while stores are down.
- **Test:** `TestOldMetaMembersServeNothingAfterARecovery`.
- **Cost:** One round trip to the stores after each election of meta, and 0.5 s if most of them hang, as at a full restart. Old members that reach no
  store needed [a second fix](old-meta-members-acknowledge-changes-while-stores-are-down.md).
