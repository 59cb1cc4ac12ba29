# The drop of a temporary view fires an event trigger of the source

- **Found by:** An independent tester of fixes (a model). It is a regression of [a fix](temporary-views-exhaust-lock-table.md), and no release has it.
- **Symptom:** A PostgreSQL 14 source logged dropped objects in a migrated table. `verify` and `failback` added rows to it, and `failback` failed on those.
- **Cause:** Before version 17, no setting stops an event trigger that is `ENABLE ALWAYS` or `REPLICA`.
- **Fix:** With such a trigger, the views are left to the end of the session, which fires none.
- **Test:** `TestTemporaryViewsFireNoEventTriggerOnDrop`, seen to fail without the fix on PostgreSQL 14. On 18 it passes either way.
- **Cost:** Such a source can run out of locks again if it has about a thousand tables that their owners cannot read.
