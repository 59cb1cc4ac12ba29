# A published escrow update has an outdated timestamp

- **Found by:** The developer of the fix for [omitted concurrent updates](published-escrow-update-omits-concurrent-updates.md) (a model), as what it leaves.
- **Symptom:** A slot showed the years 2001, 2000 and 2002 where the row had 2001, 2001 and 2002.
- **Cause:** The decoder derives an escrow update's row from the committed one, in which a later update of the transaction has replaced the timestamp. No record of the commit has the previous value.
- **Open:** An ordinary lock for the later update would give the value, but two such transactions would deadlock.
- **Left to try:** A fold that adds its base row to the change record.
- **Test:** `published_escrow_update_has_outdated_timestamp.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
