# A subscription wrote to the source after the cutover

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** The source was fed by logical replication. Rows kept arriving there after the cutover, and never in Ordex.
- **Cause:** The source's triggers were statement triggers, which a subscription does not fire. They also let any `TRUNCATE` pass with `session_replication_role = replica`.
- **Fix:** The tables of other subscriptions get a row trigger too, and only the failback's own subscription passes.
- **Test:** `TestSourceRefusesWritesOfItsSubscriptionsAfterCutover` and `TestSourceRefusesWritesAfterCutover`.
- **Cost:** A failback calls that trigger for each row of such a table.
