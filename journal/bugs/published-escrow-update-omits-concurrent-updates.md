# A published escrow update omits concurrent updates

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** A slot showed the values 90, 99 and 89 where the row had 90, 89 and 89.
- **Cause:** The event has the row as its statement saw it. Only an escrow update that is the last write of its row gets the committed value.
- **Open:** Giving the committed value to the last update of each key [published a later, unpublished
  write](../decisions/logical-replication-events.md#what-failed).
- **Left to try:** Rewrite the events of a row's escrow updates when the transaction takes its ordinary lock.
- **Test:** `published_escrow_update_omits_concurrent_updates.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
