# A resynchronized sequence repeated an ID of a gateway of d01c3c0

- **Found by:** The developer of the sequence locks (a model).
- **Symptom:** During a rolling upgrade, `ALTER SEQUENCE ... RESTART` with `setval(max(id))` gave the IDs 1, 2, 2.
- **Cause:** An old gateway neither lists the users of a sequence nor follows its fence.
- **Fix:** At cluster version 2, a `setval` of a locked sequence that relies on a table's rows asks meta for the gateways' builds, and gives 55000 if one is old. Tables that the transaction has created, truncated or locked against all writers are exempt.
- **Test:** `TestSequenceIsNotSetFromTableThatOldGatewayCanWrite`.
- **Cost:** Such a migration is refused until all gateways are upgraded, and until `admin upgrade` it takes one listing of the nodes. An old gateway that meta does not know at that moment is not seen.
- **Rejected:** Waiting for the old gateway's open transactions, since it can take a value at any later time.
