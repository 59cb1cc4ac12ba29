# An event trigger that is `ENABLE ALWAYS` stopped `cutover --failback` and `failback`

- **Found by:** An independent tester of the tools (a model). Release 0.4 has it too, except with `ENABLE REPLICA`.
- **Symptom:** If such a trigger logged schema changes in a migrated table, `cutover --failback` waited without end. If it logged only drops, `verify` and `failback` failed on its rows.
- **Cause:** Each quiet period created the subscription again, whose row began another. The statements after the commit of the cutover logged rows that only the source had.
  The role of a replica, which [stops ordinary triggers](event-trigger-stops-cutover.md), fires those that are `ENABLE REPLICA`.
- **Fix:** A later quiet period replaces only the slot in Ordex. From the cutover until the failback, a superuser's transaction disables those triggers, and enables them before its commit.
  The role of a replica is not set if it would only fire more triggers.
- **Rejected, without a trial:** `event_triggers = off`, which needs PostgreSQL 17. Disabling them for the subscription too, whose statements cannot run in a transaction.
- **Test:** `TestFailbackSucceedsDespiteLogOfSchemaChanges` in `tools/migrate`, on PostgreSQL 14 and 18. It fails without the fix.
- **Cost:** Such a log lacks the statements of `migrate` between the cutover and the end of the failback's comparison.
