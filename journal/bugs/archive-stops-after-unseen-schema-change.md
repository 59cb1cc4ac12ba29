# A continuous backup does not resume after a recovery of meta if no store has seen its last schema change

- **State:** Open. 0.4 has it too. It is what remains of [a wider bug](archive-stops-after-meta-recovery.md).
- **Found by:** The developer of that fix (a model).
- **Symptom:** Meta is lost after the archive got a schema change, and before any store's next heartbeat or write. After `admin recover` and a restart of the gateway, nothing is archived,
  and `admin status` warns that commits were discarded. `backup stop` and a new start resume it.
- **Cause:** The cluster has no trace of that commit. A recovered copy whose original has changed its schema since, and is paused, has the same disks and sees the same archive.
- **Tried:** No fix. Resuming would let such a copy take the archive of its original.
- **Left to try:** Archive a catalog change only once a store has saved its timestamp.
- **Cost:** None, without a fix.
- **Test:** The expected failure `archive_stops_after_unseen_schema_change`.
