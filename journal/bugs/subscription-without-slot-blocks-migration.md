# A subscription without its slot blocks the migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After `cutover --failback` was killed repeatedly, it failed for good with "could not drop replication slot".
- **Cause:** The subscription and its slot are not created or dropped atomically, and `DROP SUBSCRIPTION` needs the slot.
- **Fix:** If Ordex lacks the slot, the subscription is first detached from it.
- **Test:** `TestSubscriptionWithoutSlotIsDropped`.
- **Cost:** None.
